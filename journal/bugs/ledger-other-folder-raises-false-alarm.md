# A ledger folder of 0.4.0 raises a false alarm after its nodes have served another

State: partly fixed

**Found by** an independent attempt to break [our fix](ledger-snapshot-from-before-upgrade.md), by a model.

**How it showed.** Nobody led once the cluster file was pointed back from a spare folder.

**Cause.** A ledger that had runs before its identity heeds the witnesses of every other.

**Fix.** A ledger's identity says whether it was new, upgraded without runs, or upgraded with them. A snapshot heeds only the kinds that it can have become.
Two upgraded folders of one cluster file can still stop each other once, since either may be a snapshot of the other at a new path. Going by the path would serve that snapshot in silence.

**Test.** `tests/storage/test_counted_marks.py::test_a_ledger_of_0_4_0_ignores_the_witnesses_of_another_folder`. `test_two_ledgers_of_0_4_0_with_runs_ignore_each_others_witnesses` is expected to fail.
