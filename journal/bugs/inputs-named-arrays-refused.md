# Parameters by name were refused if an array was called `params`, or was printed in a dictionary

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** Forms that the manual lists ended with exit code 2.

**Cause.** `params` was always taken for the output of `status`, and a printed dictionary was split at every comma.

**Fix.** `params` is a record's field only if another key is no input. Printed arrays are spread into their elements first. R's `write.table` is read too.

**Test.** `tests/formats/test_parameter_names.py::test_arrays_by_name_and_harmless_words`
