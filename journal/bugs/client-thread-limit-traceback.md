# A limit on threads gave a traceback and exit code 1

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** "can't start new thread", with `ulimit -u` used up or a stack as large as `ulimit -v`.

**Cause.** Python raises `RuntimeError` for it, which was not examined for a limit.

**Fix.** The supervisor ends what it has started and refuses, naming the limits. The command line does the same for any
other thread.

**Test.** `tests/cli/test_unwritable_output.py::test_a_limit_on_threads_is_named`
