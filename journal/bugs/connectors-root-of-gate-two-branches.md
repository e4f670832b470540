# A fractional power had one branch in a call and another in its gradient

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** For `pow(PhaseShift(4), 0.5)`, value and gradient had opposite signs.

**Cause.** The principal power was taken unless the number was being traced.

**Fix.** The choice goes by `requires_grad`, as on `default.qubit`. Under a control or an adjoint that device always takes the principal
power, so a gradient there is refused if scaling the angle would give the other branch.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_root_has_one_branch_in_value_and_gradient`
