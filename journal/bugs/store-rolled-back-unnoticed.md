# A store that was rolled back served its old steps

State: fixed

**Found by** an independent attempt (by a model) to break the store, before any release had one.

**How it showed.** After a backup was put in the place of a store, nodes and clients that knew of later steps went on from the earlier ones.

**Cause.** The leader of a store had no alarm.

**Fix.** It has that of every other ledger ([the design](../store.md#a-store-that-goes-back)).

**Test.** `tests/cluster/test_store.py::test_a_node_refuses_a_store_that_has_gone_back_until_the_latest_copy_is_there`
