# An atom in a linear group had no axis

State: fixed

**Found by** independent testing of the fixes to targets, by a model.

**How it showed.** Fluorine in Coov was refused for a coefficient that was not finite. No release had it.

**Cause.** The axis was taken from two atoms' positions.

**Fix.** A single atom's is z, as in PySCF.

**Test.** `tests/api/test_asked_states.py::test_an_atom_in_a_linear_group_has_an_axis`
