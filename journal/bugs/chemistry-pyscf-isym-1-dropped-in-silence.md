# PySCF's ISYM=1 was ignored without a word, also where it was meant

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** The FCIDUMP of NH2's excited ²A1 gave the ground state, 104 mHa lower. No release had this bug.

**Cause.** The fix for [the constant ISYM](chemist-k10-pyscf-isym.md) said nothing. The file does not show which state its writer had.

**Fix.** Where the lowest state is not totally symmetric, the two readings differ. `solve` trains the lowest, warns at the start, and has a
`doubt` that names both values of `--irrep`. `exact_energy` gives the lowest too, and warns in the same case.

**Test.** `tests/chemistry/test_wanted_state.py::test_an_ignored_isym_is_told_where_it_would_choose_another_state`,
`tests/chemistry/test_unproved_states.py::test_the_exact_energy_says_when_it_passes_over_isym`
