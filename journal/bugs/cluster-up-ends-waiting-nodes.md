# `cluster up` ended nodes that waited for an operator

State: fixed

**Found by** an independent attempt to break our fixes, by a model.

**How it showed.** 90 s after a restore it said that a node had not joined, and ended them all.

**Cause.** It took any wait for a failed start.

**Fix.** If a coordinator says what the ledger waits for, the command fails with that, and leaves the nodes running.

**Test.** `tests/cluster/test_wrong_folders.py::test_cluster_up_leaves_the_nodes_running_while_they_wait_for_an_operator`.
