# `cluster down` left a cluster running whose coordinator was just being restarted

State: fixed

**Found by** reading the fix of [a refused `cluster down`](client-cluster-down-lies.md), by a model.

**How it showed.** Given on another machine in that moment, it found a closed port, and said that the cluster was down.

**Cause.** A closed port was taken for an ended node. A coordinator that had just started also passed the order only to the
nodes that had already reached it.

**Fix.** If every port is closed and some are on other machines, it tries for `silence_s`, and then
[fails](cluster-down-succeeds-with-nobody-told.md). A new coordinator waits 1.5 s for the nodes before it passes the order on.

**Test.** `tests/cluster/test_own_files.py::test_cluster_down_waits_for_a_coordinator_that_is_being_restarted`, and
`::test_a_coordinator_that_has_just_started_ends_the_nodes_that_dial_after_the_order` for the 1.5 s.
