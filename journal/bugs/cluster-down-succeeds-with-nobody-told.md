# `cluster down` exited 0 though it had told no node on another machine

State: fixed

**Found by** an independent check of the ledger's fixes, by a model.

**How it showed.** With every coordinator's port closed it gave a warning, said that the cluster was down, and exited 0. The
workers went on.

**Cause.** [An earlier fix](cluster-down-misses-a-restarting-coordinator.md) wanted a second `down` to succeed. But a cluster that
is down looks the same as one whose coordinators are dead, or behind a rejecting firewall.

**Fix.** It ends this machine's nodes, and then fails with exit code 1. The cost is that a second `down` fails too, unless the
cluster listens only on loopback.

**Test.** `tests/cluster/test_own_files.py::test_cluster_down_fails_if_it_leaves_a_worker_that_no_coordinator_can_tell`.
