# A test of a joining machine raced with a restart on twice the ranks

State: fixed

**Found by** CI, under load.

**How it showed.** The paused rank that the test meant to resume was gone.

**Cause.** The test lifted a drain that doubled the ranks, and for that the leader starts a request again at its next heartbeat. With a wait of 8 s after the lift, the test failed in the same way.

**Fix.** The machine now adds one rank to three, for which no request is started again. The test passes with that wait too, and its assertions are unchanged.

**Test.** `tests/cluster/test_damaged_memory.py::test_a_machine_that_joins_as_a_round_begins_computes_with_the_last_plan_first`
