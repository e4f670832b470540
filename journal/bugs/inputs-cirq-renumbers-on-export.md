# Cirq's operator measured other qubits of Cirq's export

State: fixed

**Found by** a model, with a chain of line qubits numbered from 1.

**How it showed.** The mean was -0.011 for 0.327, with no warning.

**Cause.** Cirq's export numbers the qubits from 0 without gaps, and lists their names in a comment. Its printed operators keep the names.

**Fix.** `formats/qasm/cirq_numbers.py` reads that comment. Beside an operator in Cirq's form the qubits get their numbers back, and shots of measurements need none.
Everything else is refused. Always renumbering was rejected, since it would silently change the values of those who followed the file's numbers,
as after an export in reversed order.

**Independent attempt.** A model compared 27 live exports of Cirq 1.7 with Cirq's own values: gaps, reversed orders, negative numbers, grid and named qubits, and mixtures. Each was right or refused,
unless the operator named a line qubit that the circuit lacks, where a grid or named qubit has that place. That is read by the file's numbers, the only way to write an operator for such qubits.

**Test.** `tests/api/test_measured_circuits.py`
