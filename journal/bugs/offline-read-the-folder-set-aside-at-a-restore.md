# After a restore, `--offline` read the node folder that had been set aside

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `node0` was renamed to `node0.old`, and a backup put in its place. The cluster went on from that. `status --offline` then gave the abandoned history, with exit code 0.

**Cause.** Every folder under `data_folder` with the cluster's secret counted as a member, and the longest log won. Two folders of one member also had two votes.

**Fix.** Folders are grouped by etcd's identity of the member. One that is alike, or a copy that is behind its original, is left out. Any other pair is refused with
both names, since nothing in the files says which one the operator means.

**Test.** `tests/storage/etcd/test_old_folders.py::test_offline_reading_does_not_choose_between_a_restored_folder_and_the_old`.
