# Under JAX, the product of a Hessian with a small vector was zero

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** `jvp(grad)`, `grad(jvp)` and `jvp(jvp)` gave exactly 0 for tangents below 1e-8.

**Cause.** PennyLane skips a product whose tangents are close to zero. Our fix scaled them up, which works only for first derivatives.

**Fix.** The scaling is gone. If the tangents of any of JAX's traces are small, or zero inside another derivative, the device multiplies them by a Jacobian of its own.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_products_of_a_hessian_with_small_vectors`, `::test_a_second_derivative_where_the_first_tangent_is_zero`
