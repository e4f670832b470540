# Gradients were NaN at zero amplitudes and equal singular values

State: fixed

**Found by** independent testing of the clients and connectors, by a model, and then a sweep of PennyLane's templates at special points.

**How it showed.** NaN, as on `default.qubit`, for a padded state on used wires, for `PrepSelPrep` and `Qubitization` of three terms, and for `BlockEncode` of a multiple of the identity or of a row of three.

**Cause.** Mottonen's angles take roots and phases of zeros. `BlockEncode` takes its roots through eigenvectors.

**Fix.** The device computes those angles itself, and keeps zeros that have no slope out of them. Where an amplitude leaves zero, the unitary has a kink, and NaN stays. It also stays from outside `jit`, where no slope can be seen, since a guess could be silently wrong. Under PyTorch only first slopes are seen, so higher derivatives stay NaN. The roots of a trained `BlockEncode` come from Newton-Schulz iteration, unless a singular value is within 5e-7 of 1.

Second derivatives from outside `scan`, `cond`, `map`, `fori_loop` and `checkpoint` were suspected of being zero. In 112 combinations each was right or raised an error.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_gradients_at_zero_amplitudes_and_equal_singular_values`
