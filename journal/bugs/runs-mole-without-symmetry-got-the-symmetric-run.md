# With optimised orbitals, a `Mole` without symmetry got the symmetric run

State: fixed

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** Water (4,4) was converged 37 mHa above a fresh run, and in the reverse order 37 mHa below.

**Cause.** A repeated command copied the stored run's irreps.

**Fix.** It is refused if a new run would decide otherwise about the point group.

**Test.** `test_orbitals_that_may_change_their_irreps_make_another_problem` in `tests/api/test_sameness.py`
