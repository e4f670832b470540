# `--offline` gave the old steps of a restored ledger folder

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** The ledger folder of step 5 was put back after step 50. `status --offline` gave step 5 and exit code 0, though the node folders beside it would raise the alarm.

**Cause.** Offline reads compared the nodes' positions only with the cluster's own etcd.

**Fix.** They now do so with any ledger, and heed an earlier `sole-survivor`. A run that is read as a directory has no cluster file, and so no node folders to ask.

**Test.** `tests/cluster/test_rollback.py::test_an_offline_read_heeds_the_node_folders_beside_a_ledger_folder`.
