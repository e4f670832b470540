# Ranks wrote a state into a backup whose contents had been put in a live run's folder

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The run's `log`, `run-ID` and `shards` were moved out during a step, and a backup's copied in. The backup gained a stray attempt.

**Cause.** The earlier fix knew a run by its top folder, which stayed the same.

**Fix.** It is known by its `log` folder, which agents check before they remove anything, and ranks before each save: one `stat`.

**Test.** `tests/cluster/test_moved_runs.py::test_a_backup_that_takes_a_run_s_place_is_left_as_it_is`
