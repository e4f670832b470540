# `cluster import` dropped confirmed steps in silence

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With both copies of a run's newest entry damaged, the import brought step 326 of 327, and succeeded. So it did for a ledger that had gone back from step 9 to 5, though a node's folder showed that.

**Cause.** The import read the newest intact entry, and asked neither which others were damaged nor what the nodes remembered.

**Fix.** It asks both, names what may be missing and fails. The imported run gets the notice of damage that its own cluster would have given. Imports of etcd's folders name such an entry too.

**Test.** `test_a_damaged_last_step_is_named_to_the_operator_and_in_the_history` and `test_a_ledger_that_its_nodes_doubt_is_named` in `tests/cluster/test_moving.py`.
