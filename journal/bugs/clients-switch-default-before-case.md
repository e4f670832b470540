# In OpenQASM, a `default` before the matching `case` won

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** `switch (1) { default { ... } case 1 { ... } }` ran the default, in silence.

**Cause.** `default` was given the value itself as its label, and the first match ran.

**Fix.** All labels are read before a block is chosen.

**Test.** `tests/formats/test_qasm_classical.py::test_programs_give_the_gates_that_they_run`
