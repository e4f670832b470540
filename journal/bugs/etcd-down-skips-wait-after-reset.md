# `cluster down` did not wait for a coordinator that died while it was called

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** The connection was reset, not refused. The next try was refused, and the command said that the cluster was
down.

**Cause.** [The wait](cluster-down-misses-a-restarting-coordinator.md) began only if the very first try found every port
closed.

**Fix.** A connection that is reset counts like one that is refused, and the wait follows any try, so also one after a
timeout.

**Test.** `tests/cluster/test_own_files.py::test_cluster_down_waits_for_a_coordinator_that_is_being_restarted`, which forces
a reset or a timeout before the refusal.
