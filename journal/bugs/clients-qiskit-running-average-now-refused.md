# A Qiskit angle from a recurrence of 34 steps or more was refused as nested too deep

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** A running average of 40 parameters, which 4f6ec22 computed, was refused.

**Cause.** Our fix that keeps brackets took the angle as written without looking at its depth. SymPy's form is a flat sum.

**Fix.** The written form is taken only within the limits on depth and size.

**Test.** `tests/adapters/test_qiskit_parity.py::test_an_angle_that_is_a_long_recurrence`
