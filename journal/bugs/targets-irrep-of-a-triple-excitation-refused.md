# An irrep that needs a triple excitation was refused

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** `exact "Li 0 0 0" --spin 1 --irrep Au` said that no low determinant has that symmetry.

**Cause.** The search for a reference moved at most two electrons to reach the irrep, and this state has all three in the p shell.

**Fix.** Where two moves do not reach it, dynamic programming over the orbitals finds a determinant of the irrep if there is any.

**Test.** `tests/api/test_asked_states.py::test_an_irrep_that_only_a_triple_excitation_has_is_found`
