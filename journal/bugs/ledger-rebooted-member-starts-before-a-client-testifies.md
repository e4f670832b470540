# A lone member that reboots from a snapshot starts before a client can testify

State: fixed

**Found by** an independent attempt to break [our fix](ledger-rebooted-member-started-before-workers-testified.md), by a model.

**How it showed.** With one coordinator and no worker, `train` printed 112 steps. The machine returned from a snapshot, and `history` gave 10. That client ended with an error.
It takes a return within `silence_s`.

**Cause.** A client tells its position only on a new connection, and waits `silence_s` on a dead one. The coordinator listens for 2.5 heartbeats.

**Fix.** A leader checks a client's position before it answers, and [stops leading](../ledger-alarm.md) if its ledger lacks that. The steps themselves went with their only copy, which promise 5 now says.

**Test.** `tests/cluster/test_reboots.py::test_a_client_that_comes_late_refuses_a_lone_member_that_lacks_its_last_step`.
