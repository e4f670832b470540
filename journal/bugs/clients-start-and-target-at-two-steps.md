# One call read a live run at two different steps

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** While a run was training, the fidelity of its state with itself, as `start` and as the target, was not 1 in 14 or 15 of 15 calls.

**Cause.** The start and the loss's states were loaded by two calls, each with its own snapshot.

**Fix.** `evaluate`, `train`, `open_run` and `plan` load all of them at once.

**Test.** `test_a_start_and_a_target_are_read_at_one_step` in `tests/api/test_stored_questions.py`. It trains the run further after every load.
