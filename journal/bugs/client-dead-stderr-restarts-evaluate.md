# A long `evaluate` started again every 30 s if standard error could not be written

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** It never ended. A `TimeoutError` from the user's signal handler was swallowed in the same way.

**Cause.** Every `OSError` inside a call was taken for a lost line.

**Fix.** A log that cannot be written is passed over. The channel's own timeout is a `SilenceError`, and any other
`TimeoutError` reaches the caller. So does every other `OSError` of a handler (K152), which is recognised in the traceback by its argument, the interrupted frame.
A handler that deletes or rebinds that argument is not recognised.

**Test.** `tests/cluster/test_following.py::test_a_log_that_cannot_be_written_does_not_start_a_request_again` and
`test_a_time_limit_by_a_signal_ends_a_call`
