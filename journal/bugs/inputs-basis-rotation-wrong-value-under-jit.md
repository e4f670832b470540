# Under `jax.jit`, a real `BasisRotation` has a wrong value

State: open

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** -0.123 for 1.039. `default.qubit` gives the same.

**Cause.** PennyLane's decomposition always negates a column of a matrix that has no values yet.

**Fix.** None was tried yet.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_the_value_of_a_compiled_basis_rotation`, an expected failure.
