# After a restore undid a growth, `--offline` read the abandoned members

State: fixed

**Found by** an independent attempt to break [our fix](offline-read-the-folder-set-aside-at-a-restore.md), by a model.

**How it showed.** A lone member was backed up, grown to three, and restored. With the other two folders still in `data_folder`, `status --offline` gave their history, with exit code 0.
After a restore of three, the old folder of the member that had joined anew was read too.

**Cause.** The longest log won, whether or not its member was still listed. Folders were paired only by etcd's identity of the member, which changes when it joins anew.

**Fix.** Folders are also paired by address. The read is refused if the furthest log is of a member that neither the cluster file nor any member in it lists.
Leaving that log out would be a guess, since the cluster file and its member may be the ones that were rolled back.

**Cost.** The original folder of a member that was replaced at the same address, under another node name, must now be moved away first.

**Test.** The first two in `tests/storage/etcd/test_abandoned_folders.py`.
