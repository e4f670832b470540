# `--offline` refuses a write-protected node folder that has an older backup beside it

State: open

**Found by** an independent attempt to break [our fix](offline-read-the-folder-set-aside-at-a-restore.md), by a model.

**How it showed.** After `cp -a node0 node0.bak`, more steps and `chmod -R a-w`, the read was refused. Before that fix it gave the right step.

**Cause.** An older copy is left out only beside an original, and a change of modes or owner makes a folder count as a copy.

**Fix.** None. Two copies of which one is behind are also what a restore leaves, and there the older one is meant. The manual now states the condition, and a way that moves nothing.

**Test.** `tests/storage/etcd/test_abandoned_folders.py::test_a_write_protected_folder_is_read_beside_its_older_backup` is expected to fail.
