# LDA or PBE orbitals at k-points ended in a KeyError

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `solve` of a density-fitted KRKS object crashed in PySCF.

**Cause.** Without exact exchange PySCF fits only k = k'.

**Fix.** The fit is built again, in a copy with its own file.

**Test.** `tests/chemistry/test_kohn_sham_cells.py::test_a_functional_without_exchange_gets_all_integrals_and_keeps_its_own`
