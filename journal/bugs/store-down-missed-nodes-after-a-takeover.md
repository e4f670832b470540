# `cluster down` missed the nodes that had yet to find a new leader

State: fixed

**Found by** an independent attempt (by a model) to break the store, before any release had one. It was seen in the code. A trial with seven nodes did not show it, since so few read the lease every second.

**How it showed.** After the loss of the leader and both standbys, the command reported success while nodes ran on.

**Cause.** It told the new leader as soon as the lease named it. The other nodes of a large cluster read the lease only every one to two `lease_s`, so the leader did not know them yet.

**Fix.** A leader that was no standby waits that long before it passes the order on.

**Test.** `tests/cluster/test_store.py::test_down_ends_the_nodes_that_have_yet_to_find_a_new_leader`
