# A matrix that is unitary only at the point got a projected gradient

State: partly fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** The gradient of `QubitUnitary(s * U)` by `s` at 1 was 0.

**Cause.** The gate's angles follow only the unitary part of a change, and only the matrix's value was checked.

**Fix.** The derivative of U†U is taken in the forward pass (`slopes.py`), and the gate is refused unless it vanishes. Diagonals and
exponents are checked alike. This costs a further pass through the classical code that made the matrix. It works under autograd, PyTorch,
`jax.grad` and `jax.jvp`. Under `jit`, `vmap` and `jacfwd` the numbers have no values yet, so the gradient there is still the projected one.
The true gradient would need a non-unitary gate.

A custom backward function of JAX or PyTorch before the matrix also prevents the check.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_gate_that_is_unitary_only_at_the_point_is_refused`,
`tests/adapters/test_pennylane_derivatives.py::test_a_compiled_gradient_of_a_gate_that_is_unitary_only_at_the_point`
