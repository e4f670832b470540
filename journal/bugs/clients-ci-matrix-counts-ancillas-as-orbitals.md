# A circuit's extra qubits were taken for orbitals of the molecule

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** For H4 on a circuit with two idle qubits more, `ci_matrix` was 10 x 10 and not 6 x 6. In blocked order it also missed most of the state.

**Cause.** The number of orbitals was half the circuit's qubits, even where a molecule gave it. `determinants=` of `evaluate`, `train` and `plan` made the same guess, and in blocked order put the down spins on the wrong qubits.

**Fix.** All four take the molecule's number. The matrix is that of the part whose extra qubits are 0, and the warning about missing weight names them.

**Test.** `tests/api/test_extra_qubits.py`
