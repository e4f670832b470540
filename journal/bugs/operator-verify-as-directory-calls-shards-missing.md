# `verify` called a cluster's sound run damaged when it was given as a folder

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `qshard verify ledger/runs/water` said that every shard was missing, and advised a repair on the login node.

**Cause.** It looked in `RUN/shards`, but a cluster keeps amplitudes elsewhere, and the run does not record where.

**Fix.** For a folder inside a cluster's ledger it checks the ledger's files, and says how to check the amplitudes, with exit code 2.

**Test.** `tests/cluster/test_moved_runs.py::test_a_cluster_s_run_that_is_read_as_a_folder_is_not_called_damaged`
