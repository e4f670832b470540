# A trial freed a full disk at the ledger's alarm, and then missed the failure

State: fixed

**Found by** CI: `script/ranks/directory/auto` reported that the history showed no failure for `full-disk`.

**How it showed.** The disk was filled just as the run moved to other ranks. The leader could not renew its lease, and 0.6 s into the fault it told all clients that the ledger needed attention. That line ended the fault, before the new ranks had a step to commit. The product was right.

**Cause.** The same as for [the cut](trial-lifted-a-cut-at-a-line-of-progress.md), whose fix had only taught full disks to ignore lines of progress. Any list of lines to ignore is incomplete.

**Fix.** The disk stays full until the leader has counted a failed attempt of that run, and its client has been told.

**Found beside it.** In the same record a queued request ran twice on a machine that had been set aside. A fault point armed for "rank 1" could then have struck the request's rank, and the run's history would again have shown nothing. Ranks' points now know their run, and a scripted fault aims at its own.

**Test.** `tests/faults/test_scene.py::test_a_disk_stays_full_until_an_attempt_of_the_run_has_failed` and `test_a_blow_spares_the_ranks_of_other_jobs`
