# Determinants were put before a start that was written in other gates

State: fixed

**Found by** independent testing, by a model.

**How it showed.** A start that qshard had exported and Qiskit had transpiled was given other determinants. Both were applied, in silence.

**Cause.** A start was recognised only by qshard's own spelling.

**Fix.** The fixed gates before the parameters are lowered, and refused if they make a superposition of determinants (`compiler/prepared_start.py`).
Every bound ansatz does that too, and is documented to stay. So a circuit without parameters is refused only if each rotation adds one determinant, or if it conserves electrons only from its own reference.
A conserving start in foreign gates that a bound ansatz follows is one bound ansatz by any test, and stays as one.

**Test.** `tests/api/test_two_starts.py::test_a_start_in_any_gates_is_not_given_another`
