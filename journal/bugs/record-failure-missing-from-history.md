# A failure was announced but never recorded, if the options were changed just afterwards

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** After a lost machine and `resume --ranks 1`, the history had no failure.

**Cause.** Notices wait for the job's next write, and the job that replaced it did not take them over.

**Fix.** The new job records them with its first write. A simulation whose client leaves records its own.

**Test.**
`tests/cluster/test_concurrent_requests.py::test_a_failure_is_recorded_if_the_options_change_before_the_next_write`
