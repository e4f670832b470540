# Editing a converted operator changed the QNode's later results

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** Doubling the coefficients of `convert`'s operator doubled the QNode's value.

**Cause.** The caller got the arrays of the device's cache.

**Fix.** `to_pauli_sum` returns copies, and `FixedHamiltonian` copies what it is given.

**Test.** `tests/adapters/test_changed_inputs.py::test_operators_that_were_handed_over_are_not_shared`
