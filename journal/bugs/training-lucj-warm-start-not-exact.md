# A warm start of `lucj` lost energy where orbitals had been mixed

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** 4 of 25 mixings of H4's orbitals began up to 0.26 mHa higher, and random ones up to 64 mHa.

**Cause.** The greedy match mixes only orbitals whose Fock diagonals agree, and the refinement is local.

**Fix.** Both sets are also matched through their canonical orbitals. That match is one more candidate where it is clearly closer, so stored
starts stay among the candidates.

**Test.** `tests/chemistry/test_transfer.py::test_lucj_is_carried_over_to_orbitals_that_are_mixed_at_random`
