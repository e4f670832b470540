# A node's hung disk held up the retry for `setup_s`

State: fixed

**Found by** independent testing of the exchange and the shard files, by a model.

**How it showed.** After one notice of a stall there was no step and no message for over 325 s.

**Cause.** A rank that waits for a frozen disk cannot be killed. Its job server waited for it, the node still sent
heartbeats, and the next launch waited for that node.

**Fix.** A node whose killed processes neither end nor run for `silence_s` reports itself as stuck. Launches on it fail,
it is left out until they have ended, and `cluster status` says why. The notice of a stall gives the time that was
really waited.

**Test.** `tests/cluster/test_launch_faults.py::test_a_run_leaves_a_node_whose_killed_rank_does_not_end`
