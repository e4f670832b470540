# `status` showed "stopped" for a run that was being resumed

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** About 45 times in 60 extensions of a finished run.

**Cause.** The leader looked for a job, and then read an entry that a submission had written before starting its job.

**Fix.** If the two do not agree, it looks again under the lock of submissions. `cluster status` knows which run is
being submitted. For a directory, the client looks again if a request came in between.

**Test.** `tests/cluster/test_concurrent_requests.py::test_a_run_that_is_being_resumed_is_not_shown_as_stopped`
