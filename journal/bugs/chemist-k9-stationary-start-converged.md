# `train` stayed at a stationary start

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** ADAPT-VQE of H2 from its highest state stopped there, 0.69 hartree above full CI. With the default parameters, `ry` and `cz` left H2 at 2.5 Å at Hartree-Fock, 233 mHa too high.

**Cause.** Every first derivative vanishes there.

**Fix.** We first held that only second derivatives could help. But it is enough to [begin beside such a start](../stationary-starts.md).

**Independent attempt** (by a model). A run from a true minimum ended above its start. The start now stays the result until it is beaten. Ranks that were killed at and after the move changed no bit.

**Test.** `tests/api/test_stationary_starts.py`, `tests/chemistry/test_wanted_state.py::test_solve_does_not_call_an_excited_stationary_start_converged`
