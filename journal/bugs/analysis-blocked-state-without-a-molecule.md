# A blocked singlet was analysed as a triplet if no molecule was given

State: fixed

**Found by** independent testing, by a model.

**How it showed.** A circuit for H2 that was trained on Qiskit's qubit operator had Sz = 0.975 and S² = 2. Density matrices, correlations, `ci_matrix` and
`transition` read its qubits as interleaved too.

**Cause.** The signs of a blocked circuit were looked at only beside a molecule.

**Fix.** All those calls get their order from `api/spin_order.py`, which [asks the terms and the gates](../spin-order.md).

**Test.** `tests/api/test_spin_order_without_molecule.py`

**Independent attempt**, by a model. An observable's terms did not show the order, and [ordinary spin models were refused](../spin-order.md#without-a-molecule). Both are fixed.
