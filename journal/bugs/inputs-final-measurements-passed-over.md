# Shots passed over a circuit's final measurements

State: fixed

**Found by** a model, which sampled a circuit that Qiskit had transpiled.

**How it showed.** Qiskit drops a last swap, and measures the qubits into other bits instead. `simulate` counted 001, where Qiskit and qshard's own `Sampler` count 100.

**Cause.** The OpenQASM reader and `to_circuit` dropped the measurements.

**Fix.** A circuit carries a `readout`, the qubit of each classical bit, and counts are mapped through it in the client. So the same seed draws the same states as before.
It is no field, since a circuit's hash identifies a run, and the same command must resume one of 0.4.1. A run keeps it in a label.
Registers without a measurement are left out: `measure_all` adds its own beside an idle one, which would otherwise shift counts that were right.

Amplitudes and operators stay on the qubits, as in Qiskit and Cirq. Moving them too was rejected: an operator to which the layout has been applied would be moved twice.

**Independent attempt.** A model tried 16 forms of OpenQASM, Cirq's exports, ADAPT, warm starts and `export`, which were right. It found three paths that still counted 001 for 100:
`simulate --run` stored no label, `a.compose(b)` and `CircuitBuilder.from_circuit(a)` dropped the measurements of `a`, and a training that was given other measurements kept the old ones in silence.
The first two now keep them, and the third is refused.

**Test.** `tests/api/test_measured_circuits.py`
