# Where S exceeded Sz, `FciSolver`'s CI matrix had another energy than it reported

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** With `fix_spin_(ss=2)` and equal numbers of up and down electrons, the two differed by 1e-7.

**Cause.** The circuit has Sz = S, and its matrix was lowered by S- and normalised. S- lengthens the parts of higher spin more, so any contamination grew.

**Fix.** A polynomial in S² first undoes those lengths, so each spin keeps its weight.

**Test.** `tests/api/test_asked_states.py::test_a_solver_s_state_of_higher_spin_keeps_its_energy_at_a_lower_sz`
