# The processes that compile kernels outlived a killed command

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** After SIGHUP or SIGKILL during a first start, one compiler for each core went on.

**Cause.** They were not tied to their parent, and all their work was already in their pipe.

**Fix.** Each calls `die_with`, which moved below `numerics` for that.

**Test.** `tests/cluster/test_compiling.py::test_compilers_die_with_the_process_that_started_them`
