# A lone member that reboots from a snapshot starts before a client can testify

State: open

**Found by** an independent attempt to break [our fix](ledger-rebooted-member-started-before-workers-testified.md), by a model.

**How it showed.** With one coordinator and no worker, `train` printed 112 steps. The machine returned from a snapshot, and `history` gave 10. That client ended with an error.
It takes a return within `silence_s`.

**Cause.** A client tells its position only on a new connection, and waits `silence_s` on a dead one. The coordinator listens for 2.5 heartbeats.

**Fix.** None was tried, for lack of time. A client could call afresh as workers do, which would still miss a return within four heartbeats.

**Test.** `tests/cluster/test_reboots.py::test_a_client_testifies_to_a_coordinator_that_has_rebooted`, which is expected to fail.
