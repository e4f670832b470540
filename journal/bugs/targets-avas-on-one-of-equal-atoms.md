# AVAS on one of several equal atoms crashed, or spoiled the orbitals

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** `--avas "1 H 1s"` for tetrahedral CH4 ended in a `ValueError` of NumPy's, as in 0.4.0.
A comparison with PySCF for other molecules then found more. One oxygen atom of CO2 was refused for orbitals that were not orthonormal. For one atom of N2 at 4 Å they were 6e-5 from that, and passed, with an energy that was 2e-7 off.

**Cause.** A geometry gets PySCF's symmetry. Its AVAS then adapts each degenerate level to the point group, even in a space that lacks it.

**Fix.** AVAS is repeated without symmetry if that step fails, or leaves orbitals that are neither orthonormal nor of one irrep each. All other orbitals keep their bits.
Our first version only caught the error, which missed CO2 and N2.

**Test.** `tests/api/test_sameness.py::test_avas_takes_one_of_several_equal_atoms`
