# `cluster down` on a restarting coordinator's own machine left the workers running

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** It said that the cluster was down, and exited 0.

**Cause.** [The first fix](cluster-down-misses-a-restarting-coordinator.md) waited and warned only for coordinators on other
machines, and ended the local nodes first.

**Fix.** It also waits while a node runs here, and ends those afterwards. It fails unless the cluster listens only on
loopback.

**Test.** `tests/cluster/test_own_files.py::test_cluster_down_waits_for_a_coordinator_that_is_being_restarted`.
