# The PennyLane device refused a `layout` if a wire was idle

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** A layout of all the device's wires had more qubits than the circuit.

**Cause.** Idle wires got no qubit.

**Fix.** With a layout they do.

**Test.** `tests/adapters/test_pennylane_measurements.py::test_a_layout_counts_idle_wires`
