# PySCF's ISYM=1 was ignored without a word, also where it was meant

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** The FCIDUMP of NH2's excited ²A1 gave the ground state, 104 mHa lower. No release had this bug.

**Cause.** The fix for [the constant ISYM](chemist-k10-pyscf-isym.md) said nothing. The file does not show which state its writer had.

**Fix.** Where the lowest state is not totally symmetric, `solve` warns and names `--irrep 1`. We did not refuse, since PySCF's default
numbering already gives the lowest state, and that is the usual wish. `exact_energy` alone gives the lowest without a warning.

**Test.** `tests/chemistry/test_wanted_state.py::test_an_ignored_isym_is_told_where_it_would_choose_another_state`
