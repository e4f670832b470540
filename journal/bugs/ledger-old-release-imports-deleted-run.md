# The `cluster import` of 0.4.0 starts a deleted run on an upgraded cluster

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** It read `etcd/imported.*` in a backup, and started a run that was deleted before that backup.

**Cause.** An import writes to the ledger without a coordinator, and 0.4.0 takes any folder with etcd's files for a backup.

**Fix.** The old command cannot be changed, but it looks for a folder named `member`. In an imported folder that is now called `retired`, and this release reads either.

**Test.** `tests/storage/etcd/test_disk_use.py::test_release_0_4_0_finds_no_deleted_run_in_a_later_backup` searches a backup as 0.4.0 did. The old command itself is not run.
