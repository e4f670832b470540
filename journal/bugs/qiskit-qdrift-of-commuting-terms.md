# `to_circuit` took QDrift's random formula if the terms commuted

State: fixed

**Found by** independent testing of the connectors, by a model.

**How it showed.** One circuit had the energy -0.195 in both estimators, and 0.008 through `to_circuit`.

**Cause.** With commuting terms the gate's definition was taken to be exact. That holds only for Trotter's formulas and the matrix exponential.

**Fix.** QDrift has two readings, and is refused. Any other synthesis gets the exact exponential, as in Qiskit's `Statevector`.

**Test.** The two tests of commuting terms in `tests/adapters/test_qiskit_parity.py`
