# In half of a π pair, a state with Lz² = 4 passed for Σ

State: fixed

**Found by** independent testing of the fixes to targets, by a model.

**How it showed.** The second A1 state of CN (3, 3) was converged, and so was the second A1g state of N2 (2, 2).

**Cause.** Where an orbital's partner was not active, only an unpaired electron counted. The differential test's oracle had the same gap.

**Fix.** Lz² is that of the whole molecule, with the moves from frozen orbitals and to empty ones. Without basis functions, the orbitals' order tells where a partner lies.
The differential test then showed that labels alone take halves of two pairs for one. So `FciSolver` takes a CASCI's orbitals, and without any a Δ state needs cylindrical ones.

**Test.** `tests/api/test_asked_states.py::test_two_electrons_in_half_of_a_pi_pair_make_no_sigma_state`
