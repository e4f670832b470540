# The gradient through a trained `BasisRotation` was zero

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** Under autograd and PyTorch, as on `default.qubit`.

**Cause.** The angles of PennyLane's decomposition have left the trace.

**Fix.** At first it was refused, like any decomposition of a trained operation none of whose numbers is trained. Now the device [makes its own gates](inputs-basis-rotation-wrong-gradient-at-hidden-pivots.md), which have the gradient.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_trained_basis_rotation`
