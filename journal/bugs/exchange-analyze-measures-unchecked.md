# Damage to the state while `analyze` measured it went unnoticed

State: fixed

**Found by** independent testing of the ranks and their exchange, by a model.

**How it showed.** One bit of an amplitude was flipped during the measurement. The energy was off by 4e-5, with no retry.

**Cause.** The only check came before the queries.

**Fix.** psi's digest is compared again after the last query. Changes of basis only permute amplitudes or change signs, and are undone, so the digest must be equal. The same comparison covers a state that waits in memory between two stages or two reads. It costs one more trip through psi for a request with queries.

**Test.** `tests/rank/test_damage.py::test_after_the_circuit_the_least_change_is_detected`
