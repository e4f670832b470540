# Any list of inputs in a JSON record reordered its `params`

State: fixed

**Found by** independent testing of the fixes to storage and input files, by a model.

**How it showed.** A list such as `largest_gradient_first` permuted the values in silence, even beside a correct `names`. No release had this.

**Cause.** The fix of [ignored headers](inputs-header-names-ignored.md) took the first list that contradicted the circuit's order for the names.

**Fix.** Only `names`, or a key that says the same, is obeyed. Without one, another list of all inputs in another order is refused.

**Test.** `tests/formats/test_parameter_names.py::test_arrays_by_name_and_harmless_words`
