# `exact` gave the triplet of H2 for an operator in blocked spin order

State: fixed

**Found by** independent testing, by a model.

**How it showed.** Qiskit Nature's operator of H2 with `electrons=(1, 1)` converged to the triplet, in silence.

**Cause.** The only check was that the searched sector is closed. One interleaved sector of this operator is, by its symmetry.

**Fix.** The order is the one in which the operator commutes with each spin's count, which does not depend on the sector. An operator that does so in both is
refused without `spin_order`. A search that began in the other order goes on only if that is stated. A blocked search without `electrons` now stores its order, too.

**Test.** `tests/api/test_spin_order_without_molecule.py::test_a_search_keeps_the_electrons_in_the_order_of_the_terms`, and the three after it

**Independent attempt**, by a model. A warm start from an interleaved run overruled the terms, and gave the triplet again. That is now refused. Hubbard chains and rings of 2 to 4 sites were right.
