# A matrix that is unitary only at the point got a projected gradient

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** The gradient of `QubitUnitary(s * U)` by `s` at 1 was 0.

**Cause.** The gate's angles follow only the unitary part of a change, and only the matrix's value was checked.

**Fix.** The derivative of U†U is taken in the forward pass (`slopes.py`), and the gate is refused unless it vanishes. Diagonals, multiples of a gate and
exponents are checked alike. This costs a further pass through the classical code that made the matrix. Under JAX, each order of derivative is
checked, and batches are looked into. Under `jit` the check is compiled too, and a callback raises the error when the function runs.

That left derivatives from outside `jit`, `scan`, `cond` or `checkpoint`, through a custom backward function, and of third order under PyTorch.
We held that no check could work there. [One does](../unitarity-checks.md), at the price of refusing a matrix that is built where it cannot be seen.

**Cost of the first check.** A gradient of three `SpecialUnitary` gates on two wires each, old and new in turn, on a busy machine. Under PyTorch it took 55, 67 and 53 ms,
and now 114, 125 and 107. Under `jit` it took 28, 27 and 24 ms, and now 30, 28 and 26. The first call there took 2.2, 2.9 and 2.0 s, and now 2.9, 2.7 and 3.4.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_gate_that_is_unitary_only_at_the_point_is_refused`,
`::test_a_compiled_gradient_of_a_gate_that_is_unitary_only_at_the_point`, `::test_a_gate_that_is_unitary_only_to_first_order`, `::test_a_gate_that_is_unitary_only_to_first_order_under_torch`.
`tests/adapters/test_pennylane_unitarity.py` has the other routes.
