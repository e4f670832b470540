# A slow ledger folder answered nobody

State: fixed

**Found by** an independent attempt to break [our fix](ledger-folder-rollback-unnoticed.md), by a model.

**How it showed.** With 1.5 s for each `fsync`, `status` printed nothing in 120 s. No release had this.

**Cause.** An answer waited only `lease_s` for its position, which now takes a write.

**Fix.** It waits `ledger_s`, and the client is then told why.

**Test.** `tests/cluster/test_alarm.py::test_a_report_waits_for_its_high_water_mark_as_long_as_the_ledger_may_take`.
