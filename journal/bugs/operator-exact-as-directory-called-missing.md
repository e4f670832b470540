# A cluster's search, read as a directory, was said to have lost its files

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `analyze` called each intact shard missing, and advised a repair that does nothing.

**Cause.** Only `verify` asked whether the folder belongs to a cluster that keeps the amplitudes elsewhere.

**Fix.** The leader asks that for every stored vector that a request reads, and says how to read it.

**Test.** `tests/cluster/test_unread_states.py::test_a_folder_in_a_ledger_is_not_said_to_have_lost_its_clusters_files`
