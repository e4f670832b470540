# A queued run that the nodes may not write held up the others, and restarted the leader

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A healthy run behind it took no step, and `stop` caused 13 changes of leader.

**Cause.** Its failed writes were taken for a ledger that was out of reach, and each new leader inherited it again.

**Fix.** A new leader sets such a run aside, as it does one that cannot be read, and goes on with it when it can be written.

**Test.** `tests/cluster/test_moved_runs.py::test_a_disk_that_is_full_or_partly_forbidden`
