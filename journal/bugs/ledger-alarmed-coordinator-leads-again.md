# A coordinator led the old ledger again after its alarm

State: fixed

**Found by** an independent attempt to break [our fix](ledger-folder-rollback-unnoticed.md), by a model.

**How it showed.** It led seven more times, and gave step 3 of 6, while the worker that it had named was up.

**Cause.** The alarm ends the process, and the next one knew of no witness until that had called again.

**Fix.** The leader leaves the testimony in a file for the next process. A wait before each election would slow every restart, and still be a race.

**Test.** `tests/cluster/test_alarm.py::test_the_witness_that_ends_a_leader_stops_the_next_process_too`.
