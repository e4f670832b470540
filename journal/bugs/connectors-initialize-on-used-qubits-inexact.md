# Qiskit's `initialize` on used qubits was inexact, or crashed

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** Nearly uniform states were off by up to 3e-5.

**Cause.** A qubit that had been reset still counted as used, so the state went through Qiskit's `Isometry`, which rounds.

**Fix.** A reset makes the qubit fresh again.

**Test.** `tests/adapters/test_qiskit_parity.py::test_a_state_on_qubits_that_were_reset_keeps_every_digit`
