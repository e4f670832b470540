# PySCF's constant ISYM=1 chose an excited state

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** The FCIDUMP of triplet butadiene's π space gave ³Ag, 70 mHa above ³Bu.

**Cause.** PySCF writes ISYM=1 for every state. It was obeyed unless ORBSYM held a 0.

**Fix.** In an open shell with PySCF's form of the header, ISYM=1 chooses nothing. `test_isym_chooses_the_state_of_an_fcidump` demanded the
opposite of such a file, so it now writes the header as Molpro does, with the same energies and limits.

**Test.** `tests/chemistry/test_wanted_state.py::test_the_constant_isym_of_pyscf_does_not_choose_the_state`
