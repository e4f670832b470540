# `qml.gradients.param_shift` of the variance of a sum is wrong

State: cannot be fixed here

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** It gives 5.07 for 2.43, as it does on `default.qubit`.

**Cause.** PennyLane's rule takes the square of a sum to be constant. As a transform of the QNode it runs before any of the device's stages.
The device gets shifted tapes that ask for the sum's mean, and an unshifted one, and answers each rightly. Nothing in them says how they
will be combined.

**Fix.** None is possible without patching PennyLane. `qml.grad` and qshard's own `param_shift` are right.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_pennylanes_own_shifts_of_the_variance_of_a_sum`
