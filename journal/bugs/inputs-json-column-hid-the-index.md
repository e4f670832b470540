# A column of qubits hid the index of a JSON layout

State: fixed

**Found by** independent testing of the readers, by a model.

**How it showed.** A layout that gave each input an `index` and a `qubit` was not refused, though its index had another order than the circuit. The values were
then read in the circuit's order. So were layouts as a list of records, and places that were floats, nested, or written `x[1]`.

**Cause.** Only the first column that looked like places was checked, and it was never one with a known name.

**Fix.** Every column that may hold places is checked, in objects and in lists of records. One that is named as an index decides alone, so qubits in another
order beside it cause no refusal.

Our first version flattened each row, so a nested `index` replaced the row's own, and it let an index silence every other column. Independent testing found both. Cells now keep their
paths, and an index silences only columns of qubits, gates and the like.

**Test.** `test_an_entry_that_puts_params_in_doubt` and `test_a_layout_whose_places_are_the_circuits` in `tests/formats/test_nothing_skipped.py`
