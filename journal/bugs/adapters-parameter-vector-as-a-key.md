# Values for a whole ParameterVector were refused for a false cause

State: fixed

**Found by** independent testing of the adapters, by a model.

**How it showed.** `{vector: [0.3, -1.1]}`, as Qiskit's `assign_parameters` takes it, was refused for a parameter that nobody had named.

**Cause.** A key's printed form was taken for its name, and a vector prints its elements too.

**Fix.** A vector is replaced by its elements before names are matched, so `Circuit.bind` takes it as well. A wrong length, or an element that is given twice, is named.

**Test.** `tests/formats/test_parameter_names.py::test_a_parameter_vector_takes_a_list_of_values`
