# A sweep of some of its earlier points refused them

State: fixed

**Found by** a lead from independent testing of the clients, by a model.

**How it showed.** After a sweep of three geometry strings, a sweep of the last alone failed it with "started with other inputs". So did a shorter list of
starts.

**Cause.** A point without a name is named by its position, and looked for its run only among as many positions as its own list has.

**Fix.** It also looks at every further position that has a run.

**Test.** `test_points_and_starts_without_names_keep_their_runs_in_a_shorter_list` in `tests/cli/test_sweep.py`

Independent testing then found that a new point whose position another had taken was named `0_`, which no later list looked for. It now takes a free position
(`test_a_point_that_lost_its_position_to_another_finds_its_run_later`).
