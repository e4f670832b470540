# A batch of observables was summed

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** With three angles in `RY(t) @ Z @ RY(-t)`, the mean was near 2.8.

**Cause.** SciPy took the stack of matrices, and its entries were added up.

**Fix.** An observable with a batch is refused, as on `default.qubit`. Our first fix trusted `batch_size`, which a `qml.Hamiltonian` with arrays for weights does not set. That ended in an `AttributeError`, or with shots in one number for the whole batch. Its weights are now looked at, at any depth.

**Test.** `tests/adapters/test_shared_state.py::test_a_batch_of_observables_is_refused`
