# `jax.jvp` by parameter shifts gave 0 for tangents below 1e-8

State: fixed

**Found by** comparing the PennyLane device with `default.qubit`, by a model.

**How it showed.** A tangent of 1e-9 had the derivative 0.

**Cause.** PennyLane skips the shifts if all tangents are close to 0.

**Fix.** Such tangents are scaled up before the device, and down after it.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_small_tangents_under_jax`
