# The command of a queued run gave up with a refusal that had passed

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** `patience_s` after a short restart of a node it exited 3, though the cluster was whole.

**Cause.** The leader did not say that a refused run was queued again, and the client cleared its timer only when ranks
started.

**Fix.** The leader says so, and that clears the timer.

**Test.** `tests/cluster/test_following.py::test_a_queued_run_is_waited_for_after_a_refusal_has_passed`
