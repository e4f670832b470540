# A returning node kept states that its run had replaced

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Without a shard folder, the files stayed until the run was resumed or deleted.

**Cause.** A machine that joined was tidied only for deleted runs.

**Fix.** It also gets each run's retention, which is safe to apply at any later time.

**Test.** `tests/cluster/test_lost_files.py::test_a_returning_node_removes_the_states_that_were_replaced_meanwhile`
