# A test waited for a state of a node's files that passes by itself

State: fixed

**Found by** a full test run on a loaded machine: `test_a_node_that_was_down_removes_the_files_of_deleted_runs_only[etcd]` timed out.

**How it showed.** The node had removed all files of the deleted runs. But it also held copies of the new run that had taken one of their names.

**Cause.** Since saved files get a second home, a node that returns is given those that were written without it. The test passed only if it looked between the removal and the copying.

**Fix.** It waits for the lasting state: exactly the spared files, and the new run's copies with their receipts.

**Test.** That one, in `tests/cluster/test_lost_files.py`.
