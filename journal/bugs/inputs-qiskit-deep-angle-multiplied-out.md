# A deep Qiskit angle with large offsets was multiplied out, and lost digits

State: fixed

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** An error of 1.9e-6 for a running average of 34 detunings of 5e9.

**Cause.** An angle that is too deep to keep as written fell back on SymPy's flat form, whatever its constants.

**Fix.** If it adds a constant above 1,000, the primitives bind the values first, and a gradient or `to_circuit` is refused with the cause.

**Test.** `tests/adapters/test_qiskit_parity.py::test_a_deep_angle_with_a_large_offset`
