# Ranks wrote a whole state into a backup that was put in a run's place

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The run's folder was swapped for a backup inside a step. The command ended, but only after it had saved shard files there. The agent could also remove the backup's own state.

**Cause.** Only the ledger reached its files through an open folder. Ranks and agents went by the path.

**Fix.** The coordinator tells them the inode of the folder that it holds. They open the path, check that, and work only through what they opened. Passing the coordinator's own `/proc` path was rejected, since its descriptor may be reused.

**Test.** `tests/cluster/test_moved_runs.py::test_a_backup_that_takes_a_run_s_place_is_left_as_it_is`
