# A table's header of names was dropped, and its values went to other inputs

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** A header with `tau`, a dot, or Qiskit's spelling of a name made the values positional.

**Cause.** A header that was not understood was taken for a title or for column numbers.

**Fix.** The circuit's own names are always names, also as exporters respell them. Words that put inputs in another order are obeyed if they name each once, and otherwise refused. That holds for headers, comments, and a list of names in JSON or `.npz`. A title that mentions no input is still skipped. Independent testing of this fix found that it missed comments between and behind the values, and that it took any list of inputs in a JSON record for the names, which gave a wrong value where there had been none. Now only keys that say so are obeyed.

**Test.** `tests/formats/test_parameter_names.py::test_values_in_another_order_go_to_their_names`, `test_words_that_cannot_be_used_are_not_skipped`
