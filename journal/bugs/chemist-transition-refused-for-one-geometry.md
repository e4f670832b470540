# Two irreps of one geometry had no transition dipole

State: partly fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** CH in cc-pVDZ with `E1x` and `E2x` was refused, as the states were in different orbitals.

**Cause.** The irrep decides whether the orbitals are Hartree-Fock's, turned or averaged.

**Fix.** The overlap and the dipole are computed across the orbitals, by Löwdin's rule. That needs both CI matrices in the client, so it ends at 1,000 strings of a spin. Larger states must come from one mean field, and are otherwise still refused.
Averaging the orbitals for every irrep was rejected, since it would change energies that agree with PySCF's CASCI.

**Test.** `tests/api/test_asked_states.py::test_states_in_different_orbitals_of_one_space_have_the_same_elements`, and the expected failure `tests/api/test_asked_states.py::test_large_states_of_one_geometry_have_a_transition`
