# A folder or a site's etcd that went back raised no alarm

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A client that had been told of step 10 was given step 3.

**Cause.** Only the cluster's own etcd had a position.

**Fix.** The leader adds an entry to `cluster/position` before each report, and the same alarm [compares it](../../docs/internals/ledger.md#witnesses). The lease's entry number would have cost no write, but is exact only to a heartbeat, and soon overtakes its witnesses.
The record keeps the last 64 leaders.

**Test.** `tests/cluster/test_rollback.py::test_a_ledger_folder_that_goes_back_in_place_is_refused`, `tests/storage/test_counted_marks.py`.

While half of the workers are silent, each report of something new [waits a heartbeat](status-waits-for-silent-workers.md) for them.
