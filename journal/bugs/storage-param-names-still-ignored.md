# Names in comments between or behind the values were still ignored

State: fixed

**Found by** independent testing of the fixes to storage and input files, by a model.

**How it showed.** Six forms, such as `1.3 # gamma (rad)` and two calls of `savetxt` with headers, swapped values in silence.

**Cause.** The first fix looked only above the values, and at comments that were exactly a name. In `.npz` it dropped most lists of names unread.

**Fix.** The inputs that all comments mention must come in the circuit's order, or the file is refused. Every small array of an archive is looked at, bytes too.

**Test.** `tests/formats/test_parameter_names.py::test_words_that_cannot_be_used_are_not_skipped`
