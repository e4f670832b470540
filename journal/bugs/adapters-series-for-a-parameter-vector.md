# A labelled Series for a ParameterVector was taken by position

State: fixed

**Found by** independent testing, by a model.

**How it showed.** `{vector: series}` ignored the elements' names in the index. A Series indexed by Qiskit's parameters ended in a `TypeError`.

**Cause.** Only the outer mapping was read by name, and only text counted as a name.

**Fix.** Both are read by name.

**Test.** `tests/formats/test_parameter_labels.py::test_a_series_gives_qiskit_parameters_their_values_by_label`
