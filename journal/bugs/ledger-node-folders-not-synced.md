# The folders above a member's log were not synced

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A trace showed a step printed before the data folder, the node's folder, `member` and the cluster
file were synced in their parents. No loss was seen.

**Cause.** Plain `mkdir`, in qshard and in etcd.

**Fix.** qshard makes and syncs all of them before etcd starts.

**Test.** `tests/cluster/test_own_files.py::test_every_folder_on_the_way_to_a_members_log_is_synced`.
