# Sorted ROHF orbitals were said not to be Hartree-Fock's

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** `--active-space` was refused for N2+ in 6-31G.

**Cause.** Another determinant is lower in those orbitals, and the fit of occupations began from its open shell.

**Fix.** The fillings with one open shell elsewhere are tried too, for a diagonal Fock matrix.

**Test.** `tests/chemistry/test_orbital_order.py::test_sorted_rohf_orbitals_in_which_another_determinant_is_lower`
