# `BasisRotation` at the identity, and `FABLE` of equal entries, had wrong gradients

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** `jax.grad` gave 0 for -4.0, and -0.71 for -1.27. `default.qubit` gives the same.

**Cause.** PennyLane's decompositions leave out or fix the rotations whose angle is zero at the point.

**Fix.** `FABLE` keeps all its rotations. `BasisRotation` was first refused where a zero entry has a slope, which missed other pivots and could not be checked under `jit`. It now has [gates of its own](inputs-basis-rotation-wrong-gradient-at-hidden-pivots.md).

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_fable_of_equal_entries`, `tests/adapters/test_basis_rotation.py::test_derivatives_at_the_identity`, `::test_transformed_gradients_at_the_identity`
