# A new ledger folder could be read by every user

State: fixed

**Found by** independent testing of the clients, and of the operator's tools, by a model.

**How it showed.** With the data folder or the cluster file inside a ledger folder that did not exist yet, that folder got mode 0755.

**Cause.** It was made as a mere parent of something else, with the umask's mode, and an existing folder's mode is left alone.

**Fix.** Every parent that qshard makes for a node's folder or a cluster file is private too. A folder that the user made keeps its mode.

**Test.** `tests/cluster/test_moved_runs.py::test_a_new_ledger_folder_is_private_whatever_made_it`
