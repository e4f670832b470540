# Deleted runs returned when the right folders came back in turn

State: open

**Found by** independent testing of the ledger, by a model.

**How it showed.** Three coordinators were started on an old copy, the alarm stopped them, and they were restarted one by one on the right folders. A deleted run trained again, and another took the name of its successor.

**Cause.** The old copy had founded a generation, and a late import applied no deletions.

**Fix.** One was built, and undone. It repeated a deletion if the folder held all that the ledger had imported, and the run's keys were older than the generation's record.
An independent test then lost a live run: once an imported run's old identity was deleted, the mark of its origin barred its successor from the import. That is worse than a run too many.
Ending all coordinators before any gets its right folder avoids the bug.

**Test.** `tests/storage/etcd/test_late_deletions.py`, whose case of an idle copy is expected to fail.
