# `FciSolver.kernel` ignored `wfnsym=`, `orbsym=` and `nroots=`

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** Water's B1 state came back as the ground state, and `state_average_mix` was refused.

**Cause.** All keywords were swallowed.

**Fix.** They override the attributes, and unknown ones are refused. Without `wfnsym`, the irrep is that of `ci0`, as in PySCF, and no
longer that of the last call.

**Test.** `tests/chemistry/test_wanted_state.py::test_the_keywords_of_kernel_are_used_or_refused`
