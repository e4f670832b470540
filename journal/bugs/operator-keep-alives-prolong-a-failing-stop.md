# `stop` of a run on a read-only disk waited seven minutes, and said "for 0 s"

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With default timeouts, `stop`, `delete` and `cluster clear` gave up after 385 to 509 s instead of 60 s.

**Cause.** Any message restarted the client's clock. The leader sends a keep-alive to each call every second, and about every 8 s one fell into a try that
was about to fail. The test of [the earlier fix](stop-of-a-read-only-run-hung-and-ended-the-leader.md) has a short `ledger_s`, which ended between two.

**Fix.** Only an event, or a try that lasts over `silence_s`, restarts the clock for trouble with the ledger.

**Test.** `tests/cluster/test_following.py::test_keep_alives_within_failing_tries_do_not_prolong_the_wait`.
