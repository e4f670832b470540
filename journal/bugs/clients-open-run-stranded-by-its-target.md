# Training a fidelity's run further ended a program of `open_run` for good

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A program had a fidelity with a trained run, and was killed. After that run was extended, the program was refused for other states in its loss, and nothing else can add a step to its run.

**Cause.** Each call read the target anew, and compared its parameters.

**Fix.** A new run notes in a label which runs it was given, and a hash of the rest of the call. The same call then goes on with the stored problem, whether those runs have gone on or are gone, and warns if one has another step.
Other kinds still refuse, since they have `resume`, and would return a result for a state that the user no longer names. A run of 0.5.0 has no such label, and nothing shows which run its target came from, so it is refused as before.

**Test.** `test_a_program_keeps_a_state_whose_run_is_trained_further_or_removed` in `tests/api/test_stored_questions.py`.
