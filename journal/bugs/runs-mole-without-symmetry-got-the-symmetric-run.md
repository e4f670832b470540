# With optimised orbitals, a `Mole` without symmetry got the symmetric run

State: fixed

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** Water (4,4) was converged 37 mHa above a fresh run, and in the reverse order 37 mHa below.

**Cause.** A repeated command copied the stored run's irreps.

**Fix.** It is refused if a new run would decide otherwise about the point group.
The trial that made the two differ was [then undone](targets-orbitals-left-symmetry-by-chance.md), so both keep the group again.

**Test.** `test_orbitals_keep_the_point_group_whether_or_not_it_is_given` in `tests/api/test_sameness.py`
