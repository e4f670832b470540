# An observable that was built once kept its first coefficients

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** After an update in place the mean was the old one, and PyTorch's second step failed.

**Cause.** The device read `pauli_rep`, which PennyLane computes when the operator is made.

**Fix.** `pauli_terms` reads each term's scalar at every call, for observables and for generators.

**Test.** `tests/adapters/test_changed_inputs.py::test_a_coefficient_that_is_updated_in_place`,
`tests/adapters/test_changed_inputs.py::test_coefficients_that_torch_trains`
