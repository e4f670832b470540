# `--offline` refuses a write-protected node folder that has an older backup beside it

State: fixed

**Found by** an independent attempt to break [our fix](offline-read-the-folder-set-aside-at-a-restore.md), by a model.

**How it showed.** After `cp -a node0 node0.bak`, more steps and `chmod -R a-w`, the read was refused. Before that fix it gave the right step.

**Cause.** An older copy is left out only beside an original, and a change of modes or owner makes a folder count as a copy.

**Fix.** Folders are no longer judged by their inodes. One that another [contains](../ledger-import.md) is passed over, since nothing in it is missing from the answer.

**Test.** `tests/storage/etcd/test_abandoned_folders.py::test_a_write_protected_folder_is_read_beside_its_older_backup`.
