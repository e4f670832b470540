# A whole power of `qml.evolve` ended in a `TypeError`

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** Also under `ctrl`, and in `QuantumPhaseEstimation`.

**Cause.** PennyLane's `Exp.pow` returns an operator where its callers expect a list.

**Fix.** The device multiplies the exponent itself.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_whole_powers_of_an_evolution`
