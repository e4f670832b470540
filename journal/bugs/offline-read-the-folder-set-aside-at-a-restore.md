# After a restore, `--offline` read the node folder that had been set aside

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `node0` was renamed to `node0.old`, and a backup put in its place. The cluster went on from that. `status --offline` then gave the abandoned history, with exit code 0.

**Cause.** Every folder under `data_folder` with the cluster's secret counted as a member, and the longest log won. Two folders of one member also had two votes.

**Fix.** Two folders of one member never vote together. We first refused every differing pair, which [refused plain backups too](offline-refuses-a-protected-folder-beside-its-backup.md).
Now the restored folder is another generation. If one side's run contains the other's, it is given with both names and exit code 1. Otherwise the read is refused.

Folders that 0.3.0 wrote do not show that they went different ways, and were at first read without a doubt. Now two of one member that differ raise it, even if one is a plain backup.

**Test.** `tests/storage/etcd/test_abandoned_folders.py::test_a_restored_folder_and_the_old_one_are_never_taken_for_each_other`, `test_two_folders_of_one_member_of_0_3_0_are_read_only_with_a_doubt`.
