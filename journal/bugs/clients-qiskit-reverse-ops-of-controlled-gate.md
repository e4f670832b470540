# After Qiskit's `reverse_ops()`, a controlled circuit ran in its old order

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** An `Estimator` gave 1.637 for 1.970.

**Cause.** `reverse_ops` reverses a gate's definition, but not its `base_gate`, which we used, nor its matrix, which Qiskit uses where there is one.

**Fix.** A gate that `reverse_ops` has renamed is taken by its matrix, or else by its definition, as Qiskit's simulator does.

**Test.** `tests/adapters/test_qiskit_parity.py::test_a_circuit_in_reverse_order`
