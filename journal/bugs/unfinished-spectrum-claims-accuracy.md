# An unfinished spectrum had an error bound of 0

State: fixed

**Found by** an independent record of clients' requests, by a model.

**How it showed.** A Green's function that was stopped in mid-course was off by 0.46, while `error_at` gave at most 2e-37.

**Cause.** The result held only the recurrences that had begun, and the bound added nothing for the others.

**Fix.** The call raises. `read_spectrum` lists what is `unreached`, `error_at` is infinite for that, `parts` leaves it out, and `trace` is refused. A finite bound from the operator's weight would be valid too, but could pass a user's test for convergence at a large distance from the axis.

**Test.** `test_a_spectrum_that_is_stopped_at_any_step_is_right_within_its_bounds` in `tests/api/test_unfinished_runs.py`.
