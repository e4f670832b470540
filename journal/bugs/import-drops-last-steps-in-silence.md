# `cluster import` left out the last steps in silence

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Under `ulimit -v` it copied step 98 of 104, and exited with 0.

**Cause.** If etcd could not apply the end of the log, the database was read alone. A cold start noticed that, and the command did not.

**Fix.** Both use one check. The command also reports folders whose logs are all damaged.

**Test.** `tests/storage/etcd/test_importing.py::test_the_command_says_so_if_the_end_of_a_log_was_not_read`.
