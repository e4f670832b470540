# One run that the nodes may not read made commands on all other runs fail

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After another user's run was moved into a folder ledger, `train`, `delete` and `cluster clear` failed, and `cluster up` ended the cluster.

**Cause.** Only an I/O error was taken to concern one run. The fix for lost logs had begun to list such names, which 4f6ec22 passed over.

**Fix.** Any error that names a file concerns its run alone: in the list of runs, in the inherited queue and in the search for deleted runs' files.

**Test.** `tests/cluster/test_moved_runs.py::test_a_disk_that_is_full_or_partly_forbidden`
