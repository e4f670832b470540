# `cluster import` wrote into an empty mount point

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** It said "it was copied", and the cluster never got the runs.

**Cause.** It checked only that the ledger's path is a folder.

**Fix.** The folder must have had a leader, and a coordinator that answers must find a fresh object in it.

**Test.** `tests/cluster/test_import.py::test_nothing_is_imported_into_an_empty_mount_point_or_a_stale_copy`.
