# Workers' fresh calls pile up at a paused coordinator

State: fixed

**Found by** an independent attempt to break [our fix](ledger-rebooted-member-started-before-workers-testified.md), by a model.

**How it showed.** With six workers and `heartbeat_s = 0.1`, a paused coordinator woke to 4,000 dead handshakes. They cost it about 10 s of processor time and some 200 MiB, and
it logged tracebacks under a limit of 4,096 files. It recovered by itself. No release had this bug.

**Cause.** A worker calls at each heartbeat, also while TCP has accepted its earlier calls.

**Fix.** The fresh calls are gone. They had to beat the member's start, and [the alarm](../ledger-alarm.md) works however late a witness comes.

**Test.** `tests/cluster/test_reboots.py::test_calls_do_not_pile_up_at_a_paused_coordinator`.
