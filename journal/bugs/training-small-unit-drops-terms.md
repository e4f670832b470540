# Water in joules converged 38 hartree below full CI

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** The two-electron terms were missing from the energy, with no warning.

**Cause.** The thresholds for rounding noise in integrals were absolute.

**Fix.** From planner version 3 on they follow the operator's weight if that is below 1, and so do those for symmetry noise. The test for a Hermitian operator follows a tiny weight too.

**Test.** `tests/api/test_awkward_training.py::test_a_molecule_in_a_large_unit_loses_no_term`
