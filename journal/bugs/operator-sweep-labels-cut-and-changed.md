# A sweep labelled u=0.5 as u_0, and an added point restarted all others

State: fixed

**Found by** independent testing of the operator's commands, by a model.

**How it showed.** Rows named other problems than they solved, and old runs were left behind.

**Cause.** Labels were cut at the last dot, and one scheme was chosen for the whole list.

**Fix.** Each point has its own label. It takes over a run under any name that it may have had, if that run holds its Hamiltonian and start.

**Test.** `tests/cli/test_sweep.py::test_a_label_keeps_the_decimals_of_its_point`,
`tests/cli/test_sweep.py::test_points_keep_their_runs_when_others_are_added`
