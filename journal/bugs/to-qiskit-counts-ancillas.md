# `to_qiskit` took ancillas for a further orbital

State: fixed

**Found by** independent testing of molecules' training, by a model.

**How it showed.** H2 with two ancillas, in blocked order, filled the qubits 0 and 3 for 0 and 2.

**Cause.** The orbitals were taken to be half of the circuit's qubits.

**Fix.** They are the state's `sites`, or those of a molecule's terms. Ancillas stay in place.

**Test.** `test_to_qiskit_leaves_ancillas_in_place` in `tests/api/test_meaning.py`.
