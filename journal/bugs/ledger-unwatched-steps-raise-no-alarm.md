# A ledger folder lost a detached run's steps with no alarm

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A folder went back from step 3,000 to 227, and served, though a worker had kept its record.

**Cause.** The position moved only when a client asked about a run.

**Fix.** It also moves at each heartbeat, which costs one small write a second. `cluster status` must answer while the ledger is in trouble, so it waits for no position, and can be a heartbeat ahead of the nodes.

**Test.** `tests/cluster/test_rollback.py::test_a_node_learns_of_entries_that_no_client_has_asked_about`.
