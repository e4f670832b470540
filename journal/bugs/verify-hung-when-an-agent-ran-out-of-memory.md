# `verify` hung when an agent ran out of memory

State: fixed

**Found by** reading the code, by a model, and then shown with a limit on a real agent's data.

**How it showed.** The agent logged a traceback, and `verify` had not ended after 60 s. By the code it would wait for `setup_s`, as would a resumed run.

**Cause.** Only an `OSError` in a check of stored files became an answer to the leader.

**Fix.** Any error is reported, as a rank's is. `verify` then ended after 2 s with exit code 1.

**Test.** `tests/cluster/test_limits.py::test_an_agent_answers_a_check_of_files_that_breaks_off`.
