# Qiskit's primitives read a gate after `run` had returned

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** In a sweep that changed the operator of a `PauliEvolutionGate` in place, 15 of 16 jobs had another job's value.

**Cause.** A copy of a circuit, even a deep one, shares its gates' attributes other than `params`.

**Fix.** All three primitives convert their circuits within `run`, which therefore raises a conversion's errors itself.

**Test.** `tests/adapters/test_changed_inputs.py::test_a_job_that_starts_after_the_operator_of_its_gate_changed`
