# Determinants were put before a start that was written in other gates

State: fixed

**Found by** independent testing, by a model.

**How it showed.** A start that qshard had exported and Qiskit had transpiled was given other determinants. Both were applied, in silence.

**Cause.** A start was recognised only by qshard's own spelling.

**Fix.** The fixed gates before the parameters are lowered, and refused if they make a superposition of determinants (`compiler/prepared_start.py`).

We first spared circuits without parameters, unless each rotation added one determinant. A start with a bound ansatz behind it then passed for one bound ansatz. We next refused both. That broke the common use, determinants for a bound `uccsd`, which 0.3.0 documents, to guard against a rare mistake.
So X gates followed only by bound gates that conserve electrons from any state are an ansatz, unless each adds one determinant or they pass through the given determinants. The second test catches the likely mistake, which is to give a start twice. It also follows the gates as they were written, since lowering merged a start with a rotation on the same qubits, which gave -1.08 for -0.47.
An ansatz that conserves nothing also hid a start, even a trained one once it was transpiled. One-qubit gates cannot undo the entanglement of determinants, so fixed gates that leave any qubits entangled are refused too, as are those that entangle and then undo it.
Looking for determinants after each gate would miss a start whose end a transpiler has merged with the next layer.
Of 150 circuits (five starts, five ansätze, bound or not, three levels of transpiling), five were still taken. In each, the ansatz begins on the start's own two qubits, and an optimising transpiler has fused the two, so that no gates of the file make the start.
A fused gate changes only how weight is shared within its two qubits. So a circuit is now refused if it reaches exactly the given determinants, with the given weights but for that sharing.
X gates and bound excitations that reach other determinants are the same gates as a bound ansatz, and are one by the manual's rule.

The price is that an ansatz that conserves nothing must be bound after it gets its start. The message names the ways out.
So must one whose first singles join all the start's determinants, since those gates may be the fused start. Independent testing met that in 7 of 48 small cases.

**Test.** `tests/api/test_two_starts.py::test_a_start_in_any_gates_is_not_given_another` and `tests/api/test_two_starts.py::test_no_ansatz_hides_the_start_before_it`. `tests/api/test_two_starts.py::test_a_start_that_was_fused_with_the_ansatz_is_refused`.
