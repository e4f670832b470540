# `delete` left what a cluster's run had saved as a folder

State: fixed

**Found by** reading the ledger's fixes, by a model.

**How it showed.** A run was resumed as `ledger/runs/NAME`, and later deleted through its cluster. A whole state stayed in the ledger's folder.

**Cause.** A run that is given as a folder saves into that folder's `shards`, where no node of the cluster looks.

**Fix.** A deletion removes the run's attempts there too, unless `shards` is a link, which may lead to another run's files.

**Test.** `tests/cluster/test_moved_runs.py::test_what_a_cluster_s_run_saved_as_a_folder_goes_when_it_is_deleted`.
