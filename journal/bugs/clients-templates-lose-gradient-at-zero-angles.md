# `BasisRotation` at the identity, and `FABLE` of equal entries, had wrong gradients

State: partly fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** `jax.grad` gave 0 for -4.0, and -0.71 for -1.27. `default.qubit` gives the same.

**Cause.** PennyLane's decompositions leave out or fix the rotations whose angle is zero at the point.

**Fix.** `FABLE` keeps all its rotations. For `BasisRotation` we first multiplied by a fixed generic rotation and undid it, as for trained matrices. That failed: for real matrices of three or more orbitals PennyLane's circuit is no representation of the matrix, so the values changed. It is now refused where a zero entry has a slope. Under `jit`, `vmap` or `jacfwd` there are no values to check, and that stays open.

The same test saw NaN for a padded state that is trained on used wires. Mottonen's unitary is not smooth there. The NaN is PennyLane's own value and is not silent, and a refusal would also hit calls that take no gradient, so it stays.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_fable_of_equal_entries`, `::test_a_basis_rotation_that_is_trained_from_the_identity`. `::test_a_compiled_gradient_of_a_basis_rotation_at_the_identity` is an expected failure.
