# A controlled circuit with a `PauliEvolutionGate` differed from Qiskit's

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** `phase_estimation` gave means that were off by up to 0.9.

**Cause.** `control()` fixes the evolution as its product formula. The adapter rebuilt the gate from its base, with the exact exponential.

**Fix.** A controlled gate whose base holds an evolution is taken from its definition. Other bases are still rebuilt, since that is exact
where Qiskit's synthesis rounds.

**Test.** `tests/adapters/test_qiskit_parity.py::test_a_controlled_evolution_is_what_qiskit_made_of_it`
