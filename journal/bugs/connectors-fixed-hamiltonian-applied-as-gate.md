# `FixedHamiltonian(op)` inside a QNode applied `op` as a gate

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** A second mean had the wrong sign, or a sum was refused as not unitary.

**Cause.** The operand stayed in PennyLane's queue.

**Fix.** `to_pauli_sum`, which the wrapper calls, takes it off.

**Test.** `tests/adapters/test_pennylane_measurements.py::test_a_wrapped_observable_is_not_applied_as_a_gate`
