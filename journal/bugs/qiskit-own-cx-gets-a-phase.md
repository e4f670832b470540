# Each CX of Qiskit's self-contained export became a controlled iX

State: fixed

**Found by** review of the known limits, by a model.

**How it showed.** A Bell pair had a mean XX of 0 for 1, with a warning.

**Cause.** Qiskit defines `cx` as `ctrl @ U(pi, 0, pi)`, and a file that calls no library gate was given the specification's phase of `U`.

**Fix.** A file's own `cx` or `x` shows which phase it means. Any other file to which both may apply is refused. Refusing all would have lost the specification's own definition of `x`.
We first took an `x` without a phase for a sign of Qiskit, but that is a NOT under both readings.

**Test.** `tests/formats/test_qasm_dialects.py::test_the_cx_that_qiskit_defines_is_a_cnot`, `tests/formats/test_qasm_dialects.py::test_a_controlled_u_with_two_readings_is_refused`
