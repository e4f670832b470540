# Deleted runs returned when the right folders came back in turn

State: partly fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Three coordinators were started on an old copy, the alarm stopped them, and they were restarted one by one on the right folders. A deleted run trained again, and another took the name of its successor.

**Cause.** The old copy had founded a generation, and a late import applied no deletions.

**Fix.** It repeats a deletion if the folder holds all that the ledger has imported, and the run's keys are older than the generation's record. The deletion then saw all of the run.
After a second cold start on the old copy neither can be shown, so the runs stay. A wrong deletion would lose steps.

**Test.** `tests/storage/etcd/test_late_deletions.py`, whose case of a second start is expected to fail.
