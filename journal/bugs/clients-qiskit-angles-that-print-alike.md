# Two Qiskit angles that print alike got one value

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** `a / -b * c` and `a / -(b * c)` in one circuit were both the first.

**Cause.** Converted angles were kept by their text, and Qiskit prints these two alike.

**Fix.** The key also holds Qiskit's own value of the angle at a test point.

**Test.** `tests/adapters/test_qiskit_parity.py::test_angles_that_print_alike`
