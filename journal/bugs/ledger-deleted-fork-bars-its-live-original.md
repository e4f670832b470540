# A deleted fork kept the later steps of a live run out of an import

State: fixed

**Found by** reading why [an undone fix](ledger-right-folders-revive-deleted-runs.md) had lost a run, by a model.

**How it showed.** A fork of a run was deleted, or a run was brought back, deleted and brought back again. The cluster then started on an old copy of its folders, made after that deletion.
When the right folder returned, its live run was left out as deleted. Only `cluster import` would add it.

**Cause.** Each identity that an import makes begins with a mark of the run's origin, and any deleted identity with that mark barred the run.

**Fix.** A deletion that the imported folder shows too does not count, since the run has outlived it there.

**Test.** `tests/storage/etcd/test_late_deletions.py::test_a_deletion_that_a_run_has_outlived_does_not_bar_it`.
