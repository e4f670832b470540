# Sharing a cluster

## Problem

One job had all the ranks. With two of four slots idle, a one-rank job waited behind a run of 20,000
steps, and so did `analyze` of that very run. Sector storage made this worse, because most molecules now
need a fraction of a cluster. A long step also printed nothing.

One fact shaped every choice: between two steps a run has no state outside the ledger. Ending its ranks
there loses no arithmetic and changes no bit. It costs only the launch.

## Who goes first

| Option | Why not |
| --- | --- |
| Strict order | A job that needs every slot keeps all of them idle while one long run ends. Not built |
| First fit | Small jobs starve a large one. Not built |
| Backfilling by time limits, as in SLURM | It needs each job's length. L-BFGS ends when it converges, and users would have to guess. Not built |
| Time slices for all runs | Each switch costs a launch, and every run ends later than it would in turn. Not built |
| **Backfilling, and displacing those that passed** | Chosen |

A later job may pass one that does not fit, and is displaced once the earlier one would fit without it.
That needs no clock and no estimate, so `allocation.py` decides from the claims and the machines alone. It does change the claims that it is given.
Priorities do not age. A low priority can wait for as long as higher ones keep coming, which is what a
user who gives it asks for.

A request does not displace: the run *lends* its slots and keeps its claim. Otherwise a third job could
take the room between the request's end and the run's return. A run lends only to the requests that wait at
that moment, so a stream of evaluations slows it but cannot stop it. We considered keeping the run's
ranks alive while it lends. Their memory is what the request needs, so they end.

Spares are not machines that are named. They are a count of slots that new runs leave free, the largest that
any running job asked for, and whichever job loses a machine takes them.

Lending had a deadlock that no soak met. A run was paused for a small request, and then an earlier, larger one
came to need its room too. The earlier one reserved the room, the small one waited for it, and the run waited
for the small one. A model of the runners on random jobs (`tests/cluster/test_allocation.py`) stood still on two
seeds of four. A paused run now also lends to the requests ahead of those that it waits for.

## One server for each job

The fork server held one plan's tables, and forked its ranks. With several jobs in that process, one job's
table building, which takes seconds, would hold up the others' orders, and its crash would end them all. A
fresh interpreter for each job costs a second of loading. So the fork server now only forks a *job server*,
twice over, so that the agent adopts it and the fork server's own death ends no job.

The leader hands memory on when it orders a job to end, not when the job has ended, which saves a round
trip. The agent holds the next launch back until the old processes are reaped. The first version of that
hung for ever when a run was resumed on the same machine: the release and the relay of orders shared one
event, the relay cleared it, and the monitor never reported the memory as free. Two tests that
resume a run found it.

Quarantines are shared by all jobs, so a job that crashes wherever it runs could put every machine in
quarantine. In one soak all four machines were, and small jobs then queued for the one that had failed longest
ago while two stood idle. The quarantines that a job caused now end if it gives up after causing several. While
it still retries, they stand.

## The leader's cost

`benchmarks.coordination.jobs`: 1,000 stand-in machines and 100 jobs of 10 ranks, on a crowded host.

| | First version | After |
| --- | --- | --- |
| Processor time while one job is submitted and launched | 136 and 152 ms | 34 ms |
| 50 commits a second | 33% of a core | 34% |

We expected the allocation to be the cost, since it visits every claim. It had 3% of the profile's samples.
Most of a launch was the order to remove old shard files, which went to all 1,000 machines at each epoch and
each saved step. A new run now sends it only to the machines that have had its ranks, and to all at its end.
A run that is resumed or inherited does not know its machines, and still tells all.

## Progress

| Option | Why not |
| --- | --- |
| Count passes | On one rank a whole phase is one kernel call, so nothing moves inside it |
| Count the kernels' tickets | The counter exists, but only each kernel knows its total, and tickets differ in cost. A dozen kernels would have had to declare both. Not built |
| **The clock, against the last request or the forecast** | Chosen. It adds nothing to a kernel |

The phase is a fact, and the share is an estimate. Density passes have no forecast, so they run in up to 16
parts, and their own pace is used. An exact energy extrapolates the logarithm of Davidson's residual.

The first measurement, on a gradient of 10 s, was off by a steady 23 points, and once by 83. The first was
the age of the estimate, which waits for the job server, a heartbeat and the leader in turn. The second was
the last request's "backward" shown at the start of the next. The leader now adds the age, and ignores a
heartbeat from before the request could have reported. It was then off by 7 to 14 points in the median, and 25 at most,
on a machine whose load kept changing.

## Sweeps

A sweep is the client's work: a thread for each point calls `solve` or `train`. The leader knows only runs,
so resuming, stopping and every promise hold for each point with no new stored state. Planning holds Python's
lock, so points are planned one after another, and the first trains while the second is planned. At 24 qubits
the client needed about 0.7 s a point, so further starts of one problem reuse its plan.

## A page that outlived its run

A history page is written before the entry that fences its writer out. An earlier guard looked whether the
page existed, and then checked the run's identity. A leader that slept between that look and its write, while
the run was deleted and its name used again, replaced 64 steps of the new run's history with its own. The
checksum was right, so `verify` could not have seen it. A test showed it on the directory ledger. Pages
now have the run's identity in their names, and the guard is gone.
