# A moment without threads ended a node's etcd supervisor for good

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** The node went on without its member. The next restart of another coordinator then stopped the ledger.

**Cause.** The supervisor's loop caught only the errors that it expected, and nothing watched its thread.

**Fix.** It reports any error and tries again. An etcd that it ends for such a reason starts again at once, and one whose
output cannot be read is ended. The threads that restart a node's agent and coordinator had the same gap.

**Test.** `tests/storage/etcd/test_member.py::test_a_supervisor_outlasts_a_lack_of_threads` and
`tests/cluster/test_limits.py::test_a_node_outlasts_a_lack_of_memory_while_it_starts_its_processes`.
