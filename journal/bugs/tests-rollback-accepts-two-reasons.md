# A test of rolled-back disks accepted either of two reasons for waiting

State: fixed

**Found by** reading the history of the tests, by a model.

**How it showed.** With a frozen coordinator, the cluster waited either because nothing ruled out later steps, or because
that node knew of them. The test was loosened to take both.

**Cause.** The test did not fix whether news of the later steps had reached the frozen node's sockets.

**Fix.** It now waits until the leader has given that node up, and demands the first reason alone, as it once did. A second
test makes the node hear of the steps while its member does not, and demands the second reason with the node's name.

**Test.** `tests/cluster/test_rollback.py::test_with_no_worker_the_cluster_waits_for_the_missing_member_and_says_so` and
`test_a_node_whose_member_lags_knows_of_the_later_steps_and_is_named`.
