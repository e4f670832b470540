# `cluster down` succeeds, and a node that it missed goes on

State: open

**Found by** independent testing of the store, by a model.

**How it showed.** A node was stalled during the command. It woke, took the lease, and went on training. A backup at that time would have copied a live store.

**Cause.** The order is left in the store only if no coordinator answers, and `RollCall` gives up a missing node in silence. In a store any node may lead.

**Fix.** None was tried yet. Always leave the order in the store, so that it outlasts the leader's last renewal, and name the nodes that were missed.

**Test.** `tests/open/test_store.py::test_down_reaches_a_node_that_was_stalled_or_says_that_it_did_not` is expected to fail.
