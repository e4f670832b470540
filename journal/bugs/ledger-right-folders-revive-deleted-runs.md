# Deleted runs returned when the right folders came back in turn

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Three coordinators were started on an old copy, the alarm stopped them, and they were restarted one by one on the right folders. A deleted run trained again, and another took the name of its successor.

**Cause.** The old copy had founded a generation, and a late import applied no deletions.

**Fix.** A late import repeats a deletion if the folder holds all that the ledger has imported, the run's keys are older than the generation's record, and so are the cluster's own.
The ledger then ends as if it had been founded from that folder. The alarm keeps every coordinator from leading, so that is the case that was found.

The first attempt lacked the last condition, and was undone when an independent test lost a live run: once an imported run's old identity was deleted, the mark of its origin barred its successor.
That had [a cause of its own](ledger-deleted-fork-bars-its-live-original.md), which is mended.

In 0.4.1 every other case still revived the run. A ledger that has had a leader or a `sole-survivor` may have been restored in order to get that run back, and nothing tells that from a mistake.
After a second start on the old copy, the right folder does not cover the first stale generation, which may have trained the run. A cold start from some stale folders and a right one is such a second start.

Those attempts all had to guess whether the run was wanted. Since 0.5.0 the deletion always frees the name, also in a cold start, and the conditions only decide whether a stopped fork is kept first. So a wrong guess destroys no step.
A run that is being trained is no exception, since a leader resumes an old copy's runs unasked. A step that lands after the copy fences the deletion. The import then ends the term, advances the fork, and tries again.
The price is that a run which was deleted only on a stray copy is stopped and renamed when that copy's folder comes back, and its amplitudes are computed again.

An independent attempt, by a model, brought the right folder back while a real leader trained the deleted run. The name went to the later run, and the fork had every reported step and could be resumed.

**Test.** `tests/storage/etcd/test_late_deletions.py`.
