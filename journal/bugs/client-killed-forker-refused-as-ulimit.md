# One process killed during a launch ended the run, blaming `ulimit -u`

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** Exit code 3, "only 4 of 8 ranks could be forked", in 2 of 131 random kills.

**Cause.** A missing pid was read as a fork that the kernel had refused.

**Fix.** A refused fork is now marked as such. Any other missing pid is a crash, and is retried. The same holds for the
process that forks a job server.

**Test.** `tests/cluster/test_launch_faults.py::test_a_killed_forker_is_a_crash_and_no_limit`, and the slow sweep of
random kills beside it
