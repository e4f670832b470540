# A converged run ended as failed, from a step that was no part of it

State: fixed

**Found by** independent testing of clients' recorded requests, by a model.

**How it showed.** On one rank, a run that met its tolerance exited with an angle that is not finite. On two it was done.

**Cause.** A lone rank is sent steps ahead. The leader waited for the surplus one, and took its error for the run's.

**Fix.** Bad input in that step only restarts the ranks.

**Test.** `tests/api/test_awkward_training.py::test_a_step_that_was_begun_after_the_last_one_cannot_fail_the_run`
