# A Hessian came back as autograd's `ArrayBox`

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** For a non-linear loss of one angle. A third derivative was 0.

**Cause.** PennyLane's product for a single parameter lets a box of a finished trace escape.

**Fix.** Each tape's results pass through a node of the device's own (`higher_orders.py`). If the backward pass is itself traced, the node
forms the product from shifted circuits, which pass through such nodes in turn. So nothing guesses the order under autograd or PyTorch.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_higher_derivatives_of_a_loss_at_its_minimum`
