# `--offline` could not read a write-protected backup, and left its copy behind

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After `chmod -R a-w` on the node folders, the command ended with "Permission denied", and left 64 MB in `TMPDIR`. With room there for only one
copy of three, it said that the members differ.

**Cause.** The copy kept the modes of the original. The errors of further copies were dropped once the newest served.

**Fix.** The copy gets modes of its own. If too few copies can be opened, the first error is named. A log that the user may not read still ends the command, with its path.

**Test.** In `tests/storage/etcd/test_old_folders.py`: `test_a_write_protected_backup_is_read_offline_and_leaves_no_copy`.
Also `tests/storage/etcd/test_offline_copy.py::test_the_lack_of_room_to_apply_a_log_is_named`.
