# A waiting member went on reporting a folder that had been moved away

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A member advised moving another ledger's folder away. When that was done it waited on, and then blocked
the next start of the others.

**Cause.** The log's position was kept in memory, and the folder was read afresh only before a start.

**Fix.** A stopped member reads its folder afresh whenever the log's folder or a segment has changed.

**Test.** `tests/storage/etcd/test_identity.py::test_a_member_joins_once_another_ledgers_folder_is_moved_away` and
`tests/storage/etcd/test_member_status.py::test_a_waiting_member_notices_a_log_that_is_restored_in_place`.
