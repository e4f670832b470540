# PySCF's padding of a dependent basis became orbitals

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** H2 in a dense cell lay 0.44 hartree below full CI.

**Cause.** Columns of zeros have no energy or repulsion, so electrons moved into them. Only molecules' orbitals were checked for being orthonormal.

**Fix.** Those columns are dropped, and the others are checked.

**Test.** `tests/chemistry/test_k_point_lists.py::test_the_padding_of_a_dependent_basis_is_no_orbital`
