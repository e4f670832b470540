# The Hessian of a least-squares loss was zero at a good fit

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** With a residual below 1e-8 the curvature was 0. PyTorch's `functional.jvp` was always 0.

**Cause.** PennyLane's product with shifts returns constant zeros for small cotangents.

**Fix.** Each tape's results pass through a node of the device's own (`higher_orders.py`). If the backward pass is itself traced, the node
forms the product from shifted circuits, which pass through such nodes in turn. So nothing guesses the order under autograd or PyTorch.
PyTorch's first derivatives by shifts take the same way. `create_graph=True` now needs no `max_diff`, so
`test_second_derivatives_under_torch` asks for the right Hessian where it asked for a refusal.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_higher_derivatives_of_a_loss_at_its_minimum`,
`tests/adapters/test_pennylane_derivatives.py::test_small_cotangents_under_torch`
