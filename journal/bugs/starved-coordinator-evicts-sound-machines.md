# A starved coordinator evicted sound machines

State: fixed

**Found by** a run of 282 nodes whose coordinators shared saturated cores.

**How it showed.** After a tenth of the machines were killed, 39 sound ones were evicted.

**Cause.** Heartbeats counted from when they were read, and agents hung up on a coordinator that was only slow. That run was not repeated, but tests force both.

**Fix.** Both ends ask the kernel what has arrived. See [starvation](../many-machines.md#starvation).

**Test.** `tests/cluster/test_starved_leader.py`
