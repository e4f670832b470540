# `FciSolver.make_rdm2(reorder=False)` returned the reordered matrix

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** Entries were off by 2.

**Cause.** `reorder` was looked for only among keywords, and PySCF passes it by position.

**Fix.** `make_rdm12` has PySCF's parameters, and adds the missing term itself, so that it also works for a state too large for a CI matrix.

**Test.** `tests/chemistry/test_wanted_state.py::test_the_density_matrix_has_the_order_that_is_asked_for`
