# A run of `open_run` with `start=` could not be analysed

State: fixed

**Found by** a trial of the manual as a new user, by a model.

**How it showed.** `analyze` asked for `resume --save-state final`, which was refused for such a run.

**Cause.** Only saved amplitudes give the state of a circuit on a stored start, and this kind of run saved none.

**Fix.** That command now saves the state at the run's lowest point.

**Test.** `test_a_program_s_run_from_a_stored_start_saves_its_lowest_state_on_request` in `tests/api/test_stored_questions.py`.
