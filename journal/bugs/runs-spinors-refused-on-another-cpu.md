# A run of spinors was refused on another CPU

State: fixed

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** The same `solve` of a GHF mean field was refused under other BLAS kernels, though no term differed by more than 6e-11.

**Cause.** The new allowance needs the bare molecule's Hamiltonian, which is computed only for a molecule's real orbitals.

**Fix.** For spinors, complex orbitals and cells each term may differ by 1e-9, if the orbitals have moved by at least a hundredth of the difference. A
field that weak then passes with the warning.

**Test.** `test_spinors_that_round_otherwise_go_on` in `tests/api/test_sameness.py`
