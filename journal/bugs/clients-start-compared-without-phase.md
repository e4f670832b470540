# `evolve` with another start returned the first start's state

State: fixed

**Found by** a model's review of the design, and then independent testing of the clients.

**How it showed.** One circuit was evolved under H and under H + 2. Evolving the second result into the run that the first had begun gave `done`, with the first one's state. Its overlap with the right one was -0.416 - 0.909i.

**Cause.** Four clients each compared a call with its run. That of `evolve` used a key with the stored state's digest, but neither its phase nor its shape.

**Fix.** Every submission passes one comparison, which asks the run's kind what its settings mean. Evolutions and simulations compare the phase. Fidelities and spectra do not depend on it, and still accept either. The key itself is unchanged, since a spectrum's stored hash covers it.

**Test.** `test_a_start_s_phase_counts_wherever_a_result_depends_on_it` in `tests/api/test_stored_questions.py`.
