# Second derivatives were zero if the first circuit of a batch was fixed

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** A reference circuit before a trained one, or a fixed first fragment of `cut_circuit`, gave 0.

**Cause.** The order of the derivative was read from the one tape that PennyLane shows the device.

**Fix.** Each tape's results pass through a node of the device's own (`higher_orders.py`). If the backward pass is itself traced, the node
forms the product from shifted circuits, which pass through such nodes in turn. So nothing guesses the order under autograd or PyTorch.
Under JAX the enclosing traces give the order if the first tape is fixed, and a later tape of a higher order is refused. Autograd's counter
of traces was not used, since it stays high after an exception.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_second_derivatives_of_a_batch_that_starts_with_a_fixed_circuit`,
`tests/adapters/test_pennylane_derivatives.py::test_a_later_circuit_of_a_higher_order_under_jax_is_refused`
