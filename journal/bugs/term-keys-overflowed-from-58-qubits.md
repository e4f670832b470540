# Energies would have been wrong from 58 qubits on

State: fixed

**Found by** a model, with the sparse oracle's seeded problems at 54 to 62 qubits. No release could reach it.

**How it showed.** An energy of 0.007 instead of -0.052, and wrong variances, with no error. H2 in 56 qubits was right.

**Cause.** The compiler grouped an operator's terms by their flip, shifted left by six bits. The top qubits fell out of the word, so different excitations shared a group.

**Fix.** The key holds the flip's number among the distinct flips. The groups keep their order, so no plan changes.

**Test.** `test_gradients_amplitudes_and_density_matrices` in `tests/oracle/test_62_qubits.py`.
