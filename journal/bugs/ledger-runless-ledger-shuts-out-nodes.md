# A ledger without runs turned upgraded nodes away

State: fixed

**Found by** an independent attempt to break our fixes, by a model.

**How it showed.** After an upgrade node by node, the leader admitted no node. No release had this.

**Cause.** Such a ledger [gives no position](ledger-unwanted-ledger-stays-a-witness.md), and the leader compared the records of 0.4.0 with that.

**Fix.** It compares them with the real position.

**Test.** `tests/cluster/test_alarm.py::test_a_ledger_that_never_had_a_run_admits_a_node_with_a_high_water_mark_from_0_4_0`.
