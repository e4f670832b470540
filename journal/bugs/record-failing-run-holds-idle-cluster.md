# A run that retried against a full disk kept all slots idle for 12 minutes

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** An `evaluate` and a training of a higher priority waited until the run had failed for good.

**Cause.** A run lent or gave up its room only after a step that succeeded.

**Fix.** It also gives way to a higher priority after a failed attempt, and lends to requests while it pauses.

**Test.** `tests/cluster/test_sharing.py::test_a_run_that_keeps_failing_makes_room_between_its_attempts`
