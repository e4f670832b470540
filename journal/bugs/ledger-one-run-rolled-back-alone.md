# One run's folder that is put back alone raises no alarm

State: open

**Found by** an independent attempt to break [our fix](ledger-folder-rollback-unnoticed.md), by a model.

**How it showed.** Its earlier steps are served if `runs/NAME` goes back and the rest of the ledger folder does not.

**Cause.** Witnesses know the ledger's position, and not each run's.

**Fix.** None was tried.

**Test.** `tests/cluster/test_rollback.py::test_one_runs_folder_that_goes_back_alone_is_not_served`, which is expected to fail.
