# A crash in CCSD(T) cost the trained result

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** High-spin Fe²⁺ ended in an OverflowError, and stretched H5 in a LinAlgError.

**Cause.** PySCF's unrestricted triples divide by the number of empty up orbitals, and its DIIS can be singular. Only qshard's own errors
were caught.

**Fix.** Such a molecule gets generalised CCSD(T), a singular DIIS counts as not converged, and any failure of a yardstick is a warning.

**Test.** `tests/chemistry/test_wanted_state.py::test_ccsd_t_of_a_spin_with_no_empty_orbital`,
`tests/chemistry/test_wanted_state.py::test_a_yardstick_that_fails_does_not_cost_the_result`
