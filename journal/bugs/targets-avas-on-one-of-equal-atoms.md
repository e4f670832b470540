# AVAS on one of methane's hydrogen atoms ends in a traceback

State: open

**Found by** independent testing of chemistry, by a model.

**How it showed.** `--avas "1 H 1s"` for tetrahedral CH4 ends in a `ValueError` of NumPy's, as in 0.4.0. One hydrogen atom of water passes.

**Cause.** A geometry gets PySCF's symmetry, and its AVAS then tries to adapt a space that has none.

**Fix.** None has been tried.

**Test.** The expected failure `tests/api/test_sameness.py::test_avas_takes_one_of_methane_s_equal_atoms`
