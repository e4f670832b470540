# The exact energy used a point group that the orbitals had left

State: fixed

**Found by** a model, with PySCF's CASCI in a run's final orbitals. No release had it.

**How it showed.** Water (4,4) in 6-31G, from a mean field with `symmetry=True`, had an `exact_energy` 274 mHa too high with `givens`, and was blamed for lying below it. With `lucj` it was 0.013 mHa too high, and nothing warned. The circuit's own energy was right.

**Cause.** Those circuits mix irreps, so their orbitals are free to leave the point group. The full CI in the final orbitals still took only the determinants of the reference's irrep, by the first labels.

**Fix.** If the final integrals break the point group, the molecule is judged and named without it. A run for a named irrep keeps its labels.

**Test.** `test_orbitals_that_leave_the_point_group_are_judged_without_it` in `tests/api/test_optimized_orbitals.py`.
