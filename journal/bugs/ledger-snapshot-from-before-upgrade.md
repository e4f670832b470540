# A snapshot from before the upgrade raised no alarm

State: fixed

**Found by** an independent attempt to break [our fix](ledger-folder-rollback-unnoticed.md), by a model.

**How it showed.** `status` gave step 3 of 9, though every node knew better.

**Cause.** It has no positions, so it drew a new identity, and took all witnesses for those of another ledger.

**Fix.** Only a ledger that got its identity before its first lease ignores them.

**Test.** `tests/storage/test_counted_marks.py::test_a_ledger_that_was_led_without_high_water_marks_is_no_fresh_start`.
