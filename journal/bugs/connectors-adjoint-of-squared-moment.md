# The gradient of qshard's `param_shift` of a variance was wrong

State: fixed

**Found by** reading the PennyLane adapter, by a model.

**How it showed.** `qml.grad(param_shift(qnode))` of a `var` differed from the second derivative.

**Cause.** The shifted tapes measure the observable's square, and the adjoint method took the observable itself.

**Fix.** It squares it.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_the_slope_of_shifts_of_a_variance`
