# A member that has just been sent a damaged database votes with it for a moment

State: partly fixed

**Found by** reading the fix of [spreading damage](ledger-damage-spreads-to-new-members.md), by a model.

**How it showed.** Only in a test that holds the moment open. etcd's leader has a damaged database, and a running member
is so far behind that it is sent a copy. The two are then a majority for reads, against the sound third.

**Cause.** etcd sends snapshots without asking the supervisors, and readers do not know which member is a copy.

**Fix.** A stopped member that would need a copy waits while the others differ. A running one leaves at its supervisor's
next comparison, which begins within a second, and the sound member is never set aside. Closing the rest needs readers
to ask the supervisors, and was not tried.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_a_database_that_was_just_copied_makes_no_majority_with_its_source`,
which is expected to fail.
