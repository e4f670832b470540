# `to_qiskit` asked for the spin order that it had been given

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** A circuit of ffsim was refused with the advice to give `spin_order`, and either value gave the same error.

**Cause.** There that argument is the order to convert to. The message is meant for calls in which it states the circuit's own.

**Fix.** The refusal names `circuit.with_spin_order`, which states it.

**Test.** `tests/adapters/test_direct_calls.py::test_exporting_a_circuit_of_doubtful_order_names_a_remedy_that_works`
