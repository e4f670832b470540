# A pandas Series of named values was bound by position

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** `evaluate`, `train` and `bind` dropped its index. Sets and the keys of mappings gave an order too.

**Cause.** Only a `Mapping` was taken by name.

**Fix.** One function decides for all of them. Labels are names, a rising numeric index is an order, and sets and tables are refused. `compose` refuses a set or mapping of qubits.

**Test.** `tests/formats/test_parameter_names.py::test_labels_from_python_are_names`, and the two after it
