# Several states of a small lattice stopped at a saddle

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** `solve "hubbard 2 u=4" --states 2` ended after one step, 0.83 too high, and said so. Of 48 runs on two to four sites, 9 did not converge.

**Cause.** The slopes of the starts cancel in their mean, for every gate of the pool.

**Fix.** On a lattice, ADAPT-VQE of several states begins with the 64 random gates that `FciSolver` uses on a plateau. All 48 runs converge, and those on four sites mostly in fewer steps.

**Test.** `tests/api/test_asked_states.py::test_several_states_of_a_small_lattice_leave_the_saddle_of_their_starts`
