# Optimised orbitals kept a point group that the mean field did not have

State: partly fixed

**Found by** a review of the manual's limits, by a model.

**How it showed.** Water (4, 4) in 6-31G ended 37 mHa above PySCF's CASSCF, and H2S 28 mHa.

**Cause.** The group was [read from the integrals](orbitals-left-the-circuit-s-symmetry.md).

**Fix.** Dropping it always brought both within 0.03 mHa, but left N2 (6, 6) with `adapt` 36 mHa too high. So it is dropped only where a classical CASSCF gains by a nudge out of it.
That takes 1.6 CPU-seconds for water and 12 for N2 (10, 8), and is done up to 5,000 determinants. Larger spaces and FCIDUMPs still keep the group.

**Test.** `tests/api/test_optimized_orbitals.py`, with the expected failure `tests/api/test_optimized_orbitals.py::test_a_large_space_leaves_an_unasked_point_group_too`
