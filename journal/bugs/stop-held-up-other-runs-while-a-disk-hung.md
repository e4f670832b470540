# A `stop` that waited for a hung disk held up commands on other runs

State: fixed

**Found by** reading the code, by a model. It was shown on the leader's own code in a forced order, not on a real disk.

**How it showed.** For up to `ledger_s`, no run could be submitted, followed, stopped or deleted.

**Cause.** `stop` kept the lock on the queue while the nodes removed the run's old shard files.

**Fix.** It marks the run as ending, and lets go. Requests on that run wait, as they do when a run ends by itself.

**Test.** `tests/cluster/test_concurrent_requests.py::test_a_stop_that_waits_for_a_disk_holds_up_no_other_run`.
