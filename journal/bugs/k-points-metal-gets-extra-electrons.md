# A metal with k-points got other electrons

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** A neutral H chain on four points had six electrons, and lay 48 mHa below full CI.

**Cause.** The count was the sum of PySCF's occupations, which fill all of a degenerate Fermi level.

**Fix.** The count is that of the cells.

**Test.** `tests/chemistry/test_k_point_lists.py::test_a_metal_has_the_electrons_of_its_cells`
