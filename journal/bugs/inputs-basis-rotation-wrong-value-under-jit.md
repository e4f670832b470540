# Under `jax.jit`, a real `BasisRotation` has a wrong value

State: fixed

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** -0.123 for 1.039. `default.qubit` gives the same.

**Cause.** PennyLane's decomposition always negates a column of a matrix that has no values yet.

**Fix.** The device makes its own gates of a traced matrix (`basis_rotation.py`), and gives a fixed one to PennyLane as a NumPy array, since under `jit` even a constant JAX array took the wrong branch.

We measured what `default.qubit` does to one particle. For a complex matrix U it is the transpose. For a real one it is S Uᵀ S, where S changes the sign of every other orbital, and of the first too if the determinant is negative. Missing those signs is why an earlier attempt failed.

For a real matrix of complex type PennyLane takes its real branch on complex rotations, and drops signs by no such rule. A fixed one keeps that value. A trained one is refused, unless it is the transpose there and is becoming complex, as at the identity. Under `jit` it is the transpose, on both devices.

**Test.** `tests/adapters/test_basis_rotation.py::test_compiled_values`, `::test_a_fixed_matrix_in_a_compiled_function`
