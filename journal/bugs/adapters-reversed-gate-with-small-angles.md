# A reversed controlled gate whose parts nearly commute ran in its old order

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** 100 steps with angles of 1e-3 were off by 1e-4.

**Cause.** A gate's base was taken if it agreed with the definition to 1e-6 on a random state, which allowed for the error of Qiskit's synthesis.

**Fix.** Only a distance below 1e-13 accepts the base. Up to 1e-4 the gate is controlled again from its base, and the two definitions are compared.

**Test.** `tests/adapters/test_qiskit_parity.py::test_so_is_one_whose_gates_nearly_commute`
