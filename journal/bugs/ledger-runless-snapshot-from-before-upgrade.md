# A snapshot of 0.4.0 without runs raises no alarm

State: fixed

**Found by** an independent attempt to break [our fix](ledger-snapshot-from-before-upgrade.md), by a model.

**How it showed.** The ledger folder went back to it, and served without a run of which both nodes knew.

**Cause.** A ledger with neither runs nor positions passes for a fresh start.

**Fix.** A new ledger gets its identity before its first lease. So one with a lease and no identity is of an earlier release, and heeds the witnesses of any ledger that was upgraded.

**Test.** `tests/storage/test_counted_marks.py::test_a_snapshot_of_0_4_0_without_runs_does_not_hold_later_steps`.
