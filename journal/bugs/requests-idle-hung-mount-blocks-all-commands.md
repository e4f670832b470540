# A hung shard folder on one drained node held every submission for 30 s at each stop

State: fixed

**Found by** independent testing of the changed handling of requests, by a model.

**How it showed.** Each stop took 30 s, and so did an unrelated `train` beside it.

**Cause.** A run's end waited until every node had tidied the shared folder, and a stop holds the lock of submissions
meanwhile.

**Fix.** Every node still tidies a shared folder, but only one is waited for, and one that is not drained if there is
any. An agent gives each run one thread for it.

**Test.** `tests/cluster/test_lost_files.py::test_a_drained_node_with_a_hung_mount_holds_up_no_command`
