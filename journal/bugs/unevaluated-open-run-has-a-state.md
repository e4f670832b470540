# A run of `open_run` had a state before its first point

State: fixed

**Found by** an independent record of clients' requests, by a model.

**How it showed.** `analyze` gave the energy 0 for a run whose only point, still in the queue, had 3.92.

**Cause.** The run stores zeros in place of initial parameters, and those were given out as its result.

**Fix.** Such a run `lacks_a_point`. Every reader of its state and a warm start are refused, and `status` has no parameters.

**Test.** `test_a_program_s_run_has_no_state_before_its_first_point` in `tests/api/test_unfinished_runs.py`.
