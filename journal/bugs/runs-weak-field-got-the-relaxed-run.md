# A weak field across a molecule got the relaxed run without it

State: fixed

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** H2 in a field of 1e-5 with optimised orbitals kept a dipole of 0 for 1.17e-5.

**Cause.** Elements that the stored run's irreps forbid could differ by 1e-5, though a new run would have kept them.

**Fix.** Only those are left out that the given orbitals' own labels forbid.

**Test.** `test_a_weak_field_outside_the_active_space_is_another_relaxation` in `tests/api/test_sameness.py`
