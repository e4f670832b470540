# `cluster down` left a cluster running whose coordinator was just being restarted

State: fixed

**Found by** reading the fix of [a refused `cluster down`](client-cluster-down-lies.md), by a model.

**How it showed.** Given on another machine in that moment, it found a closed port, and said that the cluster was down.

**Cause.** A closed port was taken for an ended node. A coordinator that had just started also passed the order only to the
nodes that had already reached it.

**Fix.** If every port is closed and some are on other machines, it tries for `silence_s`, and then says that nobody could be
told. It still exits 0 then: a cluster that is down looks the same as one behind a rejecting firewall, and a second `down`
must work. A new coordinator waits 1.5 s for the nodes before it passes the order on.

**Test.** `tests/cluster/test_own_files.py::test_cluster_down_waits_for_a_coordinator_that_is_being_restarted`.
