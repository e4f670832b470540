# Machines that were drained and withdrawn stayed in the lease for ever

State: fixed

**Found by** independent testing with machines that come and go, by a model.

**How it showed.** Each left 87 bytes in the entry that the leader rewrites at every heartbeat, or 44 after `cluster lift`. Two weeks of 512 one-day machines would make that 0.6 MB.

**Cause.** Nothing that was kept by a machine's name ever expired. Besides drains and their numbers, we found quarantines in the lease, and in the leader's memory strikes, speeds, excuses, times of hearing, the roll call and a cache of sort keys.

**Fix.** A machine that is drained for a reboot looks like one that has gone, and the manual promises that its drain lasts. We weighed four rules, and built only the last:

| Rule | Why not |
| --- | --- |
| Forget a node that says that it ends | A reboot says the same |
| Keep the latest N absent names | After a restart of the cluster all are absent, so a drain of 500 would be lost |
| Let the node keep its drain on disk | A lift while it is away needs a record in the lease again, and a new disk forgets |
| Keep all for an hour, and 64 for 30 days | |

With 20 withdrawals an hour that holds 104 names. The lease has each absence's length, or leaders that change often would never reach the hour. A machine that is lifted while away leaves at once.
Its number goes into one maximum, so a repeat that is over 256 requests old cannot drain it again unnoticed.

**Test.** `tests/simulation/test_gone_machines.py`.
