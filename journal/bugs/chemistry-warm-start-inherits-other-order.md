# A warm start gave its spin order to a circuit of the other order

State: fixed

**Found by** review of the chemistry inputs, by a model.

**How it showed.** An interleaved circuit that went on from a blocked run met a blocked Hamiltonian, if it had `determinants` or a single
electron. No release had this bug.

**Cause.** [The order was inherited](chemistry-warm-start-forgets-spin-order.md) if both circuits filled the same qubits. Determinants are
placed in the order that is being tried, so they always do, and some references are the same in both orders.

**Fix.** A circuit with other gates than the run's does not inherit if it conserves the spins in the other order, unless it does so in both
and its own reference rules the other out. Conservation alone was not enough, since a few gates often keep the spins in both orders.

**Test.** `tests/api/test_spin_order.py::test_equal_filled_qubits_do_not_hide_the_order_of_the_gates`
