# Optimised orbitals kept a point group that the mean field did not have

State: fixed

**Found by** a review of the manual's limits, by a model.

**How it showed.** Water (4, 4) in 6-31G ended 37 mHa above PySCF's CASSCF, and H2S 28 mHa.

**Cause.** The group was [read from the integrals](orbitals-left-the-circuit-s-symmetry.md). It fixed how many active orbitals have each irrep, and both solutions were saddles, with a curvature of -0.07 and -0.06.

**Fix.** A classical CASSCF tests the symmetric solution by its Hessian. At a saddle, orbitals of different irreps change places until a minimum is reached, and the run starts in that order. Both now end within 0.03 mHa.
The run stores the order, so no other machine decides again. For 22 small cases this took 0.3 to 7 s of one core before a new run.
The test first ended at 5,000 determinants, but saddles are common beyond: CO (10, 9), N2 (10, 10) and formaldehyde (10, 10) in 6-31G gain 17, 8 and 13 mHa.
It now reaches as far as full CI is quick, which is ten orbitals at half filling. It took 5 to 63 s for six spaces of nine orbitals, and 19 to 138 s for three of ten.
A larger space cannot afford a classical CASSCF for each trial, and [has another test](../orbital-saddles.md). We tried the Hessian by the orbitals alone, which the ranks' density matrices would give at any size.
It missed 7 of the 8 first saddles that we met in eight to ten orbitals: for water (8, 8) its least curvature is +0.003, where the true one is -0.049.
A minimum that itself breaks the symmetry, such as that of water (2, 2), is not taken: its dipole would be one of two mirror images.

Four other ways failed. Dropping the group always left N2 (6, 6) with `adapt` 36 mHa too high. Dropping it where a nudged CASSCF gained [let rounding choose the minimum](targets-orbitals-left-symmetry-by-chance.md).
Following the Hessian's softest direction left H2S in a minimum 12 mHa too high. Treating a weakly broken group alike left water in a field with `adapt` 7 mHa too high, where it falls by itself.

**Test.** `tests/api/test_optimized_orbitals.py::test_an_unasked_point_group_does_not_hold_orbitals_at_a_saddle` and the five after it, and `tests/api/test_optimized_orbitals.py::test_an_unasked_point_group_does_not_hold_a_large_space_either`
