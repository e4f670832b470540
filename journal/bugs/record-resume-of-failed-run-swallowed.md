# `resume` of a run that was shown as failed was accepted, and did nothing

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** The command repeated the old error with no new attempt, while a paused node held up the end of the
job.

**Cause.** A submission with an unchanged goal joined the present job, even if that was ending.

**Fix.** A submission or a stop that meets an ending job is told to ask again, and then acts on the run at rest. So a
stop no longer turns a finished run into a stopped one. It can wait as long as the end takes, at most `ledger_s` for a
silent machine.

**Test.** `tests/cluster/test_concurrent_requests.py::test_a_request_waits_for_the_end_of_a_run_that_is_shown_as_failed`
