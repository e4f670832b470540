# PySCF's ISYM=1 was ignored, also where it was meant

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** The FCIDUMP of NH2's excited ²A1 gave the ground state, 104 mHa lower. No release had this bug.

**Cause.** The fix for [the constant ISYM](chemist-k10-pyscf-isym.md) ignored it in every open shell. A first repair only added a warning.

**Fix.** PySCF puts the filled orbitals first. If their determinant is totally symmetric, the orbitals confirm the header, which is then
obeyed. That gave the writer's energy for 108 of 108 files of such states, from CASCI and CASSCF on ROHF and Kohn-Sham orbitals. Taking the
determinant whose Fock matrix is diagonal failed, since with three or four orbitals a wrong one often has that mark.

**What no fix can reach.** A CASCI with `wfnsym="A1"` on the orbitals of the ²B1 ground state writes the same file as one without, so no
reading is right for both. Release 0.3.0 gave the lowest state with a warning. Such a file is now [refused](../stated-not-guessed.md) until `--irrep` chooses.
So is a closed shell numbered from 0, such as C2's (4, 4), whose lowest singlet is not totally symmetric.

**Test.** `tests/chemistry/test_constant_isym.py`, which shows that the two files are the same.
`tests/chemistry/test_wanted_state.py::test_a_constant_isym_is_refused_where_it_would_choose_another_state`
