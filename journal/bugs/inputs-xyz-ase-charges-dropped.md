# ASE's charges and magnetic moments were dropped

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** BeH2 with `initial_charges` 2, 0, 0 was neutral, and triplet methylene was a singlet.

**Cause.** Only the beginning of `Properties` was read.

**Fix.** Such columns and lists are summed. A sum other than 0 is refused unless the charge or spin is stated, since programs differ on whether it counts. So is the charge layer of an InChI.
The first fix knew a column only by words such as `charge`, and dropped one named `mulliken`. The usual population analyses are now known, and any other column counts if its fractions add up to a small whole number.

**Test.** `tests/formats/test_nothing_skipped.py::test_a_net_charge_or_spin_of_the_atoms_must_be_stated`
