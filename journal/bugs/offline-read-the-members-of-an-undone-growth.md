# After a restore undid a growth, `--offline` read the abandoned members

State: fixed

**Found by** an independent attempt to break [our fix](offline-read-the-folder-set-aside-at-a-restore.md), by a model.

**How it showed.** A lone member was backed up, grown to three, and restored. With the other two folders still in `data_folder`, `status --offline` gave their history, with exit code 0.
After a restore of three, the old folder of the member that had joined anew was read too.

**Cause.** The longest log won, whether or not its member was still listed. Folders were paired only by etcd's identity of the member, which changes when it joins anew.

**Fix.** We first refused a furthest log whose member nobody listed, and paired folders by address. That [refused plain replacements](offline-refuses-after-a-plain-replacement.md).
Now only folders of the generation that is read count as its members, so the answer comes with a doubt and exit code 1.

**Test.** The first two in `tests/storage/etcd/test_abandoned_folders.py`.
