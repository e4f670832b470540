# A Hubbard lattice without `--multiplicity` got the run of its singlet

State: fixed

**Found by** repeating every run of 31 related targets with every other, by a model.

**How it showed.** A star of four sites had an exact energy of -1.2915 for -1.6272.

**Cause.** The recipe has only the electrons, which are the same.

**Fix.** `has_target` compares the multiplicities.

**Test.** `test_a_lattice_of_any_spin_is_not_its_singlet` in `tests/api/test_sameness.py`
