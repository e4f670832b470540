# A Connection kept an open file for each run that it had trained

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** A loop of short runs failed at the limit of open files.

**Cause.** `live.toml` stayed open until `close`, except in a sweep.

**Fix.** Each call gives up its claim when it ends.

**Test.** `tests/cluster/test_following.py::test_a_connection_keeps_nothing_of_a_run_that_has_ended`
