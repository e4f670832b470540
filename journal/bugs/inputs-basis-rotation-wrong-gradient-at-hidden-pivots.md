# `jax.grad` of a `BasisRotation` is wrong at a zero pivot that is no entry

State: fixed

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** 0.21 for -0.08 at a Hadamard matrix, and far more for a complex matrix near the identity.

**Cause.** Our refusal looks at the matrix's entries, but the pivots are those of the partly eliminated matrix.

**Fix.** No pivot of the user's matrix sets an angle any more. As for other trained matrices, it is multiplied by a fixed generic unitary, which further gates undo. Derivatives are then right at every matrix, under autograd and PyTorch too. On n orbitals that takes 2n² gates, where PennyLane has n²/2 for a real matrix and n² for a complex one.

The gradient by single entries also depends on what is made of a matrix that is not unitary. That follows PennyLane's scheme, so it equals `default.qubit`'s as before. It is refused where a pivot is below 0.01.

PennyLane's value for a fixed complex matrix within 1e-6 of the identity was also off by up to 2e-3, and NaN for a complex permutation. Its gates are now checked on one particle, and replaced where they are inexact. The others stay, since stored runs hold them.

**Cost.** A gradient on six complex orbitals, old and new in turn, on a busy machine. Under `jit` it took 15, 17 and 15 ms, and now 27, 28 and 14. Without `jit` it took 7.6, 7.6 and 7.4 s, and now 0.8, 0.7 and 0.4.

**Test.** `tests/adapters/test_basis_rotation.py::test_small_and_hidden_pivots`, `::test_the_gradient_by_single_entries`
