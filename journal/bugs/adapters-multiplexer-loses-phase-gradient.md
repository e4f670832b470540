# `MultiplexerStatePreparation` of a positive state lost the gradient of its phases

State: fixed

**Found by** a sweep of PennyLane's templates at special points, by a model.

**How it showed.** The gradient was off by 0.8 under autograd and `jax.grad`, and NaN at a zero amplitude.

**Cause.** PennyLane's decomposition leaves out phases that are zero at the point.

**Fix.** Its unitary is Mottonen's, so a trained one takes the same gates as a trained `StatePrep`.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_gradients_at_zero_amplitudes_and_equal_singular_values`
