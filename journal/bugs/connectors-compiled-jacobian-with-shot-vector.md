# A Jacobian under `jax.jit` failed with a shot vector

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** `zip() argument 2 is shorter`, unless the numbers of parameters and results happened to agree. It was first put down to a
JAX matrix in the observable, which only adds results.

**Cause.** The shape that PennyLane declares for the Jacobian ignores shot bins.

**Fix.** Under `jit` each bin is a tape of its own.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_compiled_jacobian_with_a_shot_vector`
