# A circuit that was used again kept the spin order of its former Hamiltonian

State: fixed

**Found by** independent testing of the fixes after release 0.5.0, by a model.

**How it showed.** Gates that had been trained on a Hubbard model's interleaved terms were given its blocked ones. Sz and S² were those of the interleaved order. No release had this bug.

**Cause.** The evidence that the circuit carried came before that of the given terms.

**Fix.** Terms that prove the other order replace it. A start's evidence still binds.

**Test.** `test_a_circuit_that_is_used_again_takes_the_order_of_its_new_terms` in `tests/api/test_meaning.py`.
