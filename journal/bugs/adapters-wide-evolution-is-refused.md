# An evolution of nine coupled qubits was refused with advice that `TrotterQRTE` cannot follow

State: fixed

**Found by** independent testing, by a model.

**How it showed.** The `Estimator` asked for `decompose()` of a gate that the algorithm builds itself.

**Cause.** The exact exponential was formed only from eigenvectors, on up to 8 qubits.

**Fix.** It is [exact on up to 14](../host-parity.md#paulievolutiongate), and beyond that the refusal names `product_formulas=True`.

**Test.** `test_a_wide_evolution_is_exact` and the two before it, in `tests/adapters/test_qiskit_parity.py`

**Independent attempt**, by a model. A Heisenberg chain of 9 spins was right to 6e-15 at time 1, but took 49 s on shared cores. Nearly all of that is the planning of its 57,000 gates, so longer times take minutes.
