# `train --warm-start` did not take the run's spin order

State: fixed

**Found by** review of the chemistry inputs, by a model.

**How it showed.** A blocked circuit that went on from a blocked run met an interleaved Hamiltonian, and began 154 mHa too high for LiH.
With a qubit operator, `analyze` then read the wrong order without a warning.

**Cause.** Only the run's own stored order was a default.

**Fix.** A new run takes the order of its warm start, if its circuit fills the same qubits at its start or has the same gates. Always taking
it would have broken a warm start from one order to the other.

**Test.** `tests/api/test_spin_order.py::test_a_warm_start_of_the_same_circuit_inherits_the_order`
