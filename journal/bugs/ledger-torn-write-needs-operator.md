# A torn last write needed an operator

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A lone member whose last, unsynced write had lost its first page called its log damaged.

**Cause.** Any byte beyond a bad record counted as damage.

**Fix.** Empty sectors are a tear if no later write commits beyond them, and the database has applied nothing beyond them. etcd's own rule, which asks only for an empty sector, would accept holes in synced records.
A sector of the last synced write that is zeroed before the database has it still looks like a tear, as damage to the last record always did.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_a_hole_in_the_last_write_is_a_tear_unless_the_database_has_that`, `test_a_hole_before_a_later_write_is_no_tear_though_the_database_lacks_both`.
