# Trials that judge by speed fail on a crowded machine

State: open

**Found by** the slow trials `recovery`, `long-steps` and `slow`, run once on each storage, three at a time, at a load of up to 45 on 32 cores.

**How it showed.** 17 of 27 passed, among them all of `recovery`. No trial found a wrong value or a lost step. Three failures are
[a bug of their own](ledger-cut-off-folder-leader-hands-over-late.md). In the others:

| Trial | What happened |
| --- | --- |
| `long-steps/etcd`, full | A sound machine's lossy link was judged 4.6 times slower, and the step began again just before the blow |
| `long-steps/etcd`, sector | With steps of 4 s, an outage of 8 s ended the attempt. So it did with a folder |
| `slow/cores/all` and `slow/cores/one`, full | A machine was set aside that the trial had not singled out |
| `slow/cores/one`, sector | The steps did not get longer, and no machine was named |
| `slow/cores/one` and `slow/link/one`, irrep | The last steps took 1.27 and 1.10 times as long as the first, against a limit of 1.1 |

**Cause.** Not established. Other programs ran on the cores to which these trials pin their machines, so those may really have been slow
([K31](cluster-K31-slow-machines-misjudged.md)). That does not explain the first two rows.

**Fix.** None tried, and the trials are unchanged.

**Test.** The trials themselves.
