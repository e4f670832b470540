# A missing Hamiltonian became H = 0

State: fixed

**Found by** independent testing of inputs and results, by a model.

**How it showed.** After `evolve(state, None, step=...)`, or a training for fidelities alone, later calls got the energy 0 and one pole at 0.

**Cause.** Both store an empty operator, since their plans need one, and readers refused only `None`.

**Fix.** `hamiltonian_of` gives `None` for an empty operator, which also mends stored runs. Such an evolution's energies are NaN. Taking the start's H instead was rejected: a step is often that of a quench, and the stored problem would change.

**Test.** `test_a_missing_hamiltonian_stays_missing` in `tests/api/test_stored_state_readers.py`.
