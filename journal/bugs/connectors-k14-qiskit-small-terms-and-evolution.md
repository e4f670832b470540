# A ready `EstimatorPub` loses small terms, and `to_circuit` takes a product formula

State: cannot be fixed here

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** A term of 5e-9 is missing from the mean. A `PauliEvolutionGate` of terms that do not commute gave one energy through
`Estimator` and another through `to_circuit`, which warned.

**Cause.** Qiskit simplifies the observable when it builds the pub and keeps no original, so qshard never sees the term. The gate has two
meanings in Qiskit itself: its simulator takes the exponential, and its transpiler the product formula.

**Fix.** None is possible for the terms. A `SparsePauliOp` in a plain tuple keeps them. `to_circuit` refuses the gate, since the exponential
can be formed only on 8 qubits. `decompose()` gives the product formula to both.

**Test.** `tests/adapters/test_qiskit_parity.py::test_a_ready_pub_keeps_small_terms`,
`tests/adapters/test_qiskit_parity.py::test_a_wide_evolution_is_exact_or_refused`
