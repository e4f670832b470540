# An entry of a per-atom basis was dropped

State: fixed

**Found by** independent testing of inputs and results, by a model.

**How it showed.** `H-Bq: cc-pvdz` left the ghost `H-Bq` with the element's STO-3G.

**Cause.** The geometry's names were normalised and the entries' were not. An unused entry was never reported.

**Fix.** Both are spelled in one way. An unused entry is refused, unless it is for an element or a label that the geometry clearly lacks.

**Test.** `test_an_entry_of_a_basis_is_used` and `test_an_entry_that_suits_no_atom_is_refused` in `tests/api/test_given_choices.py`.
