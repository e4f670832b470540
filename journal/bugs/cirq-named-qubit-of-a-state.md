# Cirq's `q(k)` acted on a named qubit in `evolve`, spectra and `transition`

State: fixed

**Found by** independent testing of the fixes after release 0.5.0, by a model.

**How it showed.** With an export of the qubits `q(0)` and `flag` as the state, the mean of `Z(q(1))` was that of `flag`. `evaluate` refused the same files.

**Cause.** Only circuits were compared with their operators, and not states that are given as a file.

**Fix.** Those calls make the same check. A run, or a circuit that has been read already, no longer knows the names.

**Test.** `test_an_operator_of_cirq_does_not_act_on_a_named_qubit_of_a_state` in `tests/api/test_given_lists.py`.
