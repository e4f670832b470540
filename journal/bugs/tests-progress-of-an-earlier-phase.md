# A test of progress took the first that it saw

State: fixed

**Found by** a model, beside six busy loops a core.

**How it showed.** `tests/cluster/test_progress.py::test_a_long_step_shows_in_the_status_of_its_run` saw the first step's forward phase, and not the second step's hang.

**Cause.** On a busy machine any step outlasts a heartbeat, and rightly shows. The test and its neighbour also had to see the hang within the 2 s of `stall_s`.

**Fix.** Both wait for the progress at the hang, and then kill the rank that hangs.

**Test.** Those two.
