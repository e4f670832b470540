# Deleted runs returned when the right folders came back in turn

State: partly fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Three coordinators were started on an old copy, the alarm stopped them, and they were restarted one by one on the right folders. A deleted run trained again, and another took the name of its successor.

**Cause.** The old copy had founded a generation, and a late import applied no deletions.

**Fix.** A late import repeats a deletion if the folder holds all that the ledger has imported, the run's keys are older than the generation's record, and so are the cluster's own.
The ledger then ends as if it had been founded from that folder. The alarm keeps every coordinator from leading, so that is the case that was found.

The first attempt lacked the last condition, and was undone when an independent test lost a live run: once an imported run's old identity was deleted, the mark of its origin barred its successor.
That had [a cause of its own](ledger-deleted-fork-bars-its-live-original.md), which is mended.

Two cases still revive a run. A ledger that has had a leader or a `sole-survivor` may have been restored in order to get that run back, and nothing tells that from a mistake. No safe fix is possible there.
And after a second start on the old copy, the right folder does not cover the first stale generation, which may have trained the run. The record would have to say which generations changed nothing.
An independent test showed that a cold start from some stale folders and a right one is such a second start. Ending all coordinators, and starting none on the old copy again, avoids both cases.

**Test.** `tests/storage/etcd/test_late_deletions.py`, whose case of a second start is expected to fail. It may fail only by reviving, and never by a loss.
