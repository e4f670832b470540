# A ledger folder of 0.4.0 raises a false alarm after its nodes have served another

State: open

**Found by** an independent attempt to break [our fix](ledger-snapshot-from-before-upgrade.md), by a model.

**How it showed.** Nobody led once the cluster file was pointed back from a spare folder.

**Cause.** A ledger that had runs before its identity heeds the witnesses of every other.

**Fix.** None was tried. A position could name its ledger's place and marks.

**Test.** `tests/storage/test_counted_positions.py::test_a_ledger_of_0_4_0_ignores_the_witnesses_of_another_folder`, which is expected to fail.
