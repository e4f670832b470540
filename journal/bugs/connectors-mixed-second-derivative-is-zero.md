# A second derivative by a weight outside the QNode was zero

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** A loss on the slope of `w * qnode(x)` had no gradient by `w` under autograd.

**Cause.** `w` reaches only the cotangent, and PennyLane takes its trace off the product.

**Fix.** Each tape's results pass through a node of the device's own (`higher_orders.py`). If the backward pass is itself traced, the node
forms the product from shifted circuits, which pass through such nodes in turn. So nothing guesses the order under autograd or PyTorch.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_slope_by_a_weight_outside_the_circuit`
