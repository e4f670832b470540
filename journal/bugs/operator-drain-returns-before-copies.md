# `cluster drain` returned before the machine's saved files were copied

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Both homes of a saved state were drained, and taken away when the commands had returned. The state was lost.

**Cause.** The command waited only for jobs. Copies were made in the background, and no status showed them.

**Fix.** A drain has the copies made at once and waits for them, and `cluster status` shows them. If no machine can take a file, the command warns and the status names the run. It does not fail then, since draining a cluster's only worker for a reboot loses nothing.

**Test.** `tests/cluster/test_whole_saves.py`: `test_a_drain_waits_for_the_copies_of_saved_files`, `test_a_drain_names_the_runs_whose_files_nobody_could_take`
