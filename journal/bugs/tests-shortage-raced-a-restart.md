# A test of shortages raced with a restart on more ranks

State: fixed

**Found by** a run of all tests on a crowded machine.

**How it showed.** `psutil.NoSuchProcess`, when the test woke the rank that it had paused.

**Cause.** After `lift`, the leader may start a round again on the ranks that have come. It did so before the test had woken the old rank.

**Fix.** The test accepts either order. Both lead to the same two shortages, and its assertion is unchanged.

**Test.** `tests/cluster/test_handovers.py::test_each_shortage_that_begins_with_a_round_is_announced`
