# With `heartbeat_s = 10`, no long step could finish

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** The only machine was "lost" every 10 s, until the run failed.

**Cause.** Heartbeats were rarer than `silence_s` allows.

**Fix.** At most a third of `silence_s` and half of `lease_s` is used, so such files keep working. A `silence_s` below
the delays of the network itself still loses machines.

**Test.** `tests/cluster/test_growth.py::test_heartbeats_are_never_so_rare_that_a_healthy_machine_seems_silent`
