# With shots, an observable that is controlled on 0 was measured as if on 1

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** +0.876 for -0.292. Without shots it was right. `default.qubit` has the same fault.

**Cause.** PennyLane's eigenvalues of a controlled operator ignore its control values.

**Fix.** The eigenvalue is the base's where the sampled controls match, and 1 elsewhere, also under an adjoint or a power.

**Test.** `tests/adapters/test_pennylane_parity.py::test_samples_of_an_observable_with_an_open_control`
