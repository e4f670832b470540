# A sound member gave up its database for a damaged one and its copy

State: fixed

**Found by** reading the ledger's fixes, by a model, and then shown on real members.

**How it showed.** One of three members had a flipped bit. While the second was away, the third was sent the damaged database.
The second returned too far behind for the log, and was sent it too. All three then agreed, and the run took no further write.

**Cause.** A member may copy a database if those that serve agree. An unchecked copy counted, though it agrees with its source
whatever that holds.

**Fix.** A member whose own database would be overwritten waits, unless two of the others are no such copies. The cost is one
more case in which an operator must choose, even if nothing is damaged. A member that joins anew still accepts them: its old
files are kept, and starting it empty is the documented way to end that wait.

Our first test had the copy lead, and passed without a fix: a copy's log begins just where the absent member's ends. It takes a
later snapshot, and a restart that drops the entries before it.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_a_sound_database_is_not_given_up_for_a_damaged_one_and_its_copy`.
