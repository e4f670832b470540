# `overlap` of a molecule with its ion was refused

State: fixed

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** It had given the right value, 0, before orbitals were compared.

**Cause.** The comparison came first.

**Fix.** States in sectors of different electron counts overlap by 0 in any orbitals.
A first version counted only active electrons, and gave 0 for one molecule with two frozen cores. The cores must now be known, and of one size.

**Test.** `test_an_ion_is_orthogonal_to_its_molecule_in_any_orbitals` in `tests/api/test_sameness.py`
