# `FciSolver` took any square matrix for a rotation of the orbitals

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** With `transform_ci_for_orbital_rotation` and the overlaps of two geometries' orbitals, two states of H4 overlapped by 0.8089 for 0.7514.

**Cause.** Only the matrix's shape was tested before it was made into gates.

**Fix.** A matrix that is not real and orthogonal to 1e-11 goes to PySCF's method, with the CI matrix. A state that is too large for one is refused with that cause.

**Test.** `tests/api/test_asked_states.py::test_a_solver_s_state_in_orbitals_that_are_no_rotation_of_its_own`
