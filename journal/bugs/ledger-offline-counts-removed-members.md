# `--offline` took the folders of removed members for those of missing ones

State: fixed

**Found by** reading the code, by a model, and shown with real members.

**How it showed.** etcd had gone from five members to three. With the folders of the two removed members and of one that had stopped early, the copy
gave 2 of 5 steps and was taken to be complete.

**Cause.** The folders were counted, and not compared with etcd's list of members. A replaced host's folder counted in the same way.

**Fix.** Only the folders of the members that the newest one lists can show that a copy is complete.

**Test.** `tests/storage/etcd/test_offline_copy.py::test_the_folders_of_removed_members_do_not_stand_in_for_missing_ones`.
