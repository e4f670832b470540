# A bad sector under an old entry, a page or the plan stopped a run, or a whole cluster

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** EIO from both copies of the oldest kept entry made the run unreadable. If the run was queued, every leader died at its start.

**Cause.** Every read error meant "try again", and none meant damage.

**Fix.** EIO, EBADMSG and EUCLEAN from every copy are damage, and are treated like wrong bytes. The newest entry is not passed over, because NFS may recover and a step would be dropped: that run alone is refused, with the file's name and a remedy. If it is queued, it keeps its place and is tried again; at first it was dropped, which independent testing of the fix showed for an outage of 8 s, as it showed that `cluster status` kept calling such a run failed. It can still be deleted; the first version of the fix could not, as it had lost the entry's number.

**Test.** `tests/storage/test_damage.py`, the tests with `bad_sector` in their names, and one in `tests/cluster/test_moved_runs.py`.
