# `jax.grad` of a `BasisRotation` is wrong at a zero pivot that is no entry

State: open

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** 0.21 for -0.08 at a Hadamard matrix, and far more for a complex matrix near the identity.

**Cause.** Our refusal looks at the matrix's entries, but the pivots are those of the partly eliminated matrix.

**Fix.** None was tried yet.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_complex_basis_rotation_near_the_identity`, an expected failure.
