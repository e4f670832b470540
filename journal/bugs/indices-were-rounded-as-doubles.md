# Sampled indices would have been rounded above 53 qubits

State: fixed

**Found by** a model, which raised the planner's limit from 50 to 62 qubits. No release could reach it.

**How it showed.** Samples, counts and the largest states lost their lowest bits, and so had the wrong number of electrons.

**Cause.** Ranks joined rows of a key and an index as doubles.

**Fix.** The rows are integers, and a key travels as the bits of its double.

**Test.** `test_counts_largest_states_and_overlaps` in `tests/oracle/test_62_qubits.py`, and `tests/adapters/test_62_qubits.py`.
