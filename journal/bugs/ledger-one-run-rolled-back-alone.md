# One run's folder that is put back alone raises no alarm

State: partly fixed

**Found by** an independent attempt to break [our fix](ledger-folder-rollback-unnoticed.md), by a model.

**How it showed.** Its earlier steps are served if `runs/NAME` goes back and the rest of the ledger folder does not.

**Cause.** Witnesses know the ledger's position, and not each run's.

**Fix.** Each append notes its number in `reached/`, outside the run's folder. A whole log that ends before that is refused, also with `--offline`, and the other runs go on.
The note holds only beside the ledger's own anchor, since a copy may take it later than the run. It is not synced, so a power cut may make it late, which hides only a rollback to within that time.
Runs of formats 1 and 2 have none. Keeping each run's number in `cluster/position` would have made every report write them all.
At first the notes outlasted a `sole-survivor`, so a restored ledger's runs stayed refused. The test of a folder that goes back in place showed that, and the word now removes them.

An independent test then found that a folder which goes back to before a deletion still serves the deleted run in place of its successor, since only the named run's tally is read. No fix of that was tried.

**Test.** `tests/cluster/test_rollback.py::test_one_runs_folder_that_goes_back_alone_is_not_served`, `tests/storage/test_tallies.py`, whose case of a deleted run is expected to fail.
