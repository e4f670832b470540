# The history recorded a stop one step too early

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** "stopped at step 31" with 32 steps saved, in 26 to 28 of 30 stops. A `started` notice could follow
its step.

**Cause.** Cancelling a job's task left its commit going on in the writing thread, and the job never learnt of it.

**Fix.** Suspending a job waits for that thread, and reads what it wrote. A notice counts as recorded when the log has
it. Of a notice that was recorded twice the first copy is shown.

**Test.** `tests/cluster/test_concurrent_requests.py::test_a_stop_during_a_commit_is_recorded_at_that_step`
