# Stopping a repair fails the runs that wait for it

State: open

**Found by** independent testing of a record of requests under faults, by a model.

**How it showed.** `cluster clear` came while a lost start was computed again. The evolution that waited for it became `failed`, though it had lost nothing.

**Cause.** `clear` stops the repair first. `coordinator/recomputation.py` then raises the error that is meant for a request, and a run takes that as final.

**Fix.** None was tried yet. A waiting run should end as `stopped`.

**Test.** `tests/open/test_life.py::test_stopping_a_repair_fails_no_run_that_waits_for_it` is expected to fail.
