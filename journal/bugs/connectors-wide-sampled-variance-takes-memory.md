# Sampling a wide observable listed all its eigenvalues

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** `var` of a parity of 35 wires, beside its mean, asked for 128 GiB.

**Cause.** Only a bare Pauli string had a way round the list of 2^n eigenvalues.

**Fix.** The eigenvalue of each sampled state is computed from the observable's factors and terms (`eigenvalues.py`). One that needs the
eigenvectors of more than 14 wires is refused.

**Test.** `tests/adapters/test_pennylane_measurements.py::test_wide_observables_are_sampled_without_listing_their_eigenvalues`,
`tests/adapters/test_pennylane_measurements.py::test_a_wide_observable_without_a_product_basis_is_refused`
