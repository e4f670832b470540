# Repairing a cluster's run as a folder gave up its sound amplitudes

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `verify ledger/runs/NAME --repair`, for a damaged copy of an entry, computed the state again into the ledger's folder. The cluster then missed its files.

**Cause.** Only the check knew that such a run's files lie elsewhere. The repair's job looked in the run's folder.

**Fix.** The job asks the same question, and repairs only the ledger.

**Test.** `tests/cluster/test_moved_runs.py::test_a_repair_of_a_cluster_s_run_as_a_folder_leaves_its_amplitudes_alone`
