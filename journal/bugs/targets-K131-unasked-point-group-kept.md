# Optimised orbitals kept a point group that the mean field did not have

State: open

**Found by** a review of the manual's limits, by a model.

**How it showed.** Water (4, 4) in 6-31G ended 37 mHa above PySCF's CASSCF, and H2S 28 mHa.

**Cause.** The group was [read from the integrals](orbitals-left-the-circuit-s-symmetry.md).

**Fix.** None; two were tried. Dropping the group always brought both within 0.03 mHa, but left N2 (6, 6) with `adapt` 36 mHa too high.
Dropping it only where a classical CASSCF gained by a nudge out of it [let rounding choose the minimum](targets-orbitals-left-symmetry-by-chance.md), and was undone.

**Test.** The expected failure `tests/api/test_optimized_orbitals.py::test_orbitals_leave_an_unasked_point_group_for_a_lower_minimum`
