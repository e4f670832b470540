# A failed ext4 showed a step that was not on the disk

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** `status` gave step 20. After a new mount the run had 19.

**Cause.** A reader took EROFS from `fsync` for a medium that needs no sync. ext4 gives it only once it has failed.

**Fix.** The read is refused, with the advice to mount the disk again.

**Test.** `tests/storage/test_directory.py::test_a_file_system_that_has_failed_shows_no_step`.
