# Checks that waited for a shard folder used up the leader's threads

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After as many `verify` commands as the leader has threads had met a hung shard file, `status` and `stop` of every run hung too. Commands that had been ended still counted.

**Cause.** Each check waited for the nodes in a thread of the pool that all calls share, and was not cancelled with its call.

**Fix.** A check has a thread of its own, and both end when the client leaves. No other thread of the leader waits for shard files.

**Test.** `tests/cluster/test_concurrent_requests.py::test_checks_that_wait_for_a_disk_hold_up_no_other_call_and_end_with_theirs`.
