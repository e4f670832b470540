# Qiskit's rotation about the identity lost its phase

State: fixed

**Found by** independent testing of the connectors, by a model.

**How it showed.** A controlled Trotter step of `PauliProductRotationGate`s, with the Hamiltonian's constant term, gave 0.38 where `StatevectorEstimator` gives
0.79.

**Cause.** Qiskit's definition of that gate is empty and has no phase, though its matrix has one. qshard took the definition.

**Fix.** The gate becomes a global phase. Under a synthesised control Qiskit itself uses the definition, and so does qshard.

**Test.** `tests/adapters/test_identity_rotations.py`
