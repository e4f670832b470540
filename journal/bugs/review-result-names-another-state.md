# A result's `found[k]` could later name another state

State: fixed

**Found by** a review of the code, by a model.

**How it showed.** After a change of folder, two different states overlapped by 1. After more steps, `early[0]` had the later energy.

**Cause.** It held only the run's name.

**Fix.** A result keeps the snapshot of its step, with the run's absolute path and identity. A run that has been replaced is refused.

**Test.** `test_a_results_state_stays_at_its_step` in `tests/api/test_one_step.py`, and the test after it
