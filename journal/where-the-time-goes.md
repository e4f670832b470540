# Where a step's time goes

## The question for separate machines

Every figure of 512 ranks so far was a mean over ranks, which counts waiting as exchange. On one machine, ranks share cores, memory and a kernel, and have no tail of their own.
So: on 512 ranks of separate machines, are ranks busy, sending or waiting, how long is the tail of each phase, and who causes it?

## What ran

Release 0.4.1 with the tracer, on 512 ranks of one thread, on 258 virtual machines of two EPYC cores and 8 GiB. One more machine led, with a ledger folder. Each row is one step, and all ran in one half hour.

**This is not the brief's full size,** which is 512 machines of 16 vCPUs. Over 500 machines were refused, and at most 2,048 cores can be had.
`uccsd-38` has the full 38 qubits, in a sector of 64 GiB. The complex full vector has 34 qubits, the most that fit these machines. At 38 its two vectors take 8 TiB, which is all the memory of 2,048 cores.
A real one would fit on three times our cores. We did not run that, to keep machine time for the comparison with the next release. These steps took 184 core-hours.
The links are tunnels that use the machines' own cores, with a round trip of 2 ms or more. The job's probe gave 85 MB/s a machine. Plain sockets, eight peers at a time, gave 61 (48 to 109).

## The table

| | `su2-linear-34`, step 1 | step 2 | `uccsd-38`, step 1 |
| --- | --- | --- | --- |
| **From commit to commit, s** | **329** | **273** | **298** |
| **The limit, s:** the busiest machine's bytes at 85 MB/s | **112** | **112** | **137** |
| Over the limit | 2.9 | 2.4 | 2.2 |
| The median core's busy time, s: kernels + transport + tunnel and system | 53 + 19 + 60 | 54 + 18 + 61 | 32 + 23 + 68 |
| `qshard plan` at the probe's rates, s | 137 | 137 | 136 |
| Forward ended on 50%, 90%, all, s | 18.4, 18.4, 18.5 | 20.8, 20.8, 20.8 | 63.8, 63.8, 63.9 |
| H psi | 285.6, 286.5, 290.8 | 229.9, 230.4, 232.1 | 216.6, 219.6, 221.6 |
| Adjoint and update | 328.4, 328.5, 328.7 | 270.6, 270.6, 271.0 | 297.8, 297.8, 297.9 |
| The longest tail of a phase, s | 4.3 | 1.8 | 2.0 |
| From the last rank's end to the commit, s | under 0.1 | 1.5, with the new launch | under 0.1 |
| Seconds that a rank computed: 50%, 90%, most | 69, 91, **248** | 70, 92, **169** | 45, 68, **180** |
| Until 90% had ended: computing | 22% | 27% | 16% |
| Sending or receiving | 38% | 40% | 42% |
| On disk | 0% | 0% | 0% |
| Waiting for a peer's amplitudes | 15% | 10% | 34% |
| Waiting for all ranks, in a sum | 25% | 23% | 8% |
| Cores idle | 58% | 50% | 58% |
| The most awaited machine's share of all long waits | 28% | 21% | 8% |
| Its seconds: computing, of those on a core, idle | 248, 145, 11 | 169, 83, 30 | 180, 75, 11 |

By phase, in the same order of computing, sending, waiting for amplitudes and waiting in a sum:

| % | `su2-linear-34`, step 2 | `uccsd-38` |
| --- | --- | --- |
| Forward | 16, 32, 3, 48 | 5, 43, 29, 23 |
| H psi | 28, 44, 12, 16 | 25, 33, 41, 1 |
| Adjoint | 26, 25, 4, 45 | 8, 57, 26, 9 |

**How the limit is counted.** A step cannot end before the busiest link has carried its bytes, 9.6 and 11.7 GB. Those counts include the little that a machine's two ranks give each other, so the true limit is a little lower.
The multiply-adds alone would take under 13 s for `su2-linear-34`, at the measured 0.040 ns each. But moving these bytes through the tunnels takes about 80 s of each core, so the cores' limit is not far below the link's.
The limit takes today's bytes as given. With the fewest vectors that we know of, 6.1 for 8.8, `su2-linear-34`'s would be 78 s.

**Why the last were last.** Slow machines, not more work or faults. Nothing was retried. All ranks of `su2-linear-34` have equal work, and the most awaited one of `uccsd-38` sent only 1.1 times the median.
Those machines computed for 2.4 to 4 times as long as the median, and were on a core for only about half of that. Each had a normal rate of multiply-adds a few minutes before, so they were disturbed, probably by their hosts, and not slow by make.
After step 1 the leader set the worst one aside. The second worst was then the worst, and the step took 273 s where the leader had promised 165.

## What follows

1. **Bytes first.** Sending is the largest share, and it also takes more of the cores than the arithmetic does. `uccsd-38` sends 20.5 shards in H psi, because its planner drops the rotated bases on this many ranks.
2. **The tail is inside the phases.** Phases end within 4 s of each other, only because every remap has already waited for the slowest machine. A third to two fifths of a step is such waiting.
   The slowest machine's computing and sending add up, and no other machine can work ahead. Work that runs while other rounds travel would hide a part of that. Setting aside one machine a step does not.
3. **Timing the network is a barrier.** A full vector's sweeps send almost nothing, yet spend nearly half of their time in sums. The only sums inside H psi are those around a remap that is timed to choose the number of links. Both steps were an epoch's first, so a later step may wait less there, or only elsewhere.
4. **The forecast is half of the truth here,** since it knows one speed for all machines.

## The tracer

We first meant to read the ranks' stopwatches. They charge the waits in sums to the phase, as if the rank computed, and cannot tell a link that is busy from one that is idle.
Counters at every wait would have touched the exchange's inner loops. So a thread looks at the rank twenty times a second, and only when `QSHARD_TRACE` is set. It counts a trickle of bytes as sending, so waiting is understated.

We expected the ends of the phases to show the tail, and then the arrivals at each phase's last sum. Neither does, for the reason in point 2. The spread of the seconds computed does.

    QSHARD_TRACE=traces qshard node --cluster cluster.toml --slots 2     # on each machine
    qshard train circuit.qasm FCIDUMP --params params.txt --cluster cluster.toml --run timed --steps 2 --ranks 512 --save-state never
    python -m benchmarks.step_table traces

## An independent check of the tools

A model that had not written them traced runs on four network namespaces, and compared the tables with the history and the kernel's counters.

| Case | From the traces | Measured otherwise |
| --- | --- | --- |
| A molecule on 24 qubits: the step, computing and sending, s | 5.42, 3.1, 2.2 | 5.42, 3.13, 2.26 by the ranks' stopwatches |
| Spare memory for kept states, and a save: computing, sending and disk, s | 0.3, 0.8, 0.1 | 0.25, 0.84, 0.05 |
| Lent psi on links of 100 Mbit/s: the step and sending, s | 9.51, 7.95 | 9.52, and 8.3 for its bytes at that rate |
| One rank of those has a quarter of its core: its computing over the median | 3.1 | 4.4 by the leader's gauges |
| A machine is killed: the gap, an audit and the repeated step, s | 2.53 + 1.35 + 1.23 | 5.12 from commit to commit |

Tracing changed no bit, and added 1.6 ms to a step of 7 ms. A disk for traces that hangs would still stall its ranks. But [the tools had eight faults](bugs/tracer-ended-runs-and-misread-faults.md), all outside the clean steps of the table above.
A handover's pause counts as waiting for data. A rank that is killed leaves no trace of that attempt, so a fault shows only as a gap with a new launch. The limit is still worked out by hand, from the bytes and a link's rate.
The table has no row for single requests. The tool now prints their median and 99th percentile, but none was timed on separate machines.

## With the grid, on limited links

These are the first steps of two [timed cases](speed-over-0.4.1.md#limited-links-on-shared-cores), at fc6853d1. **This is far from full size:** 16 namespaces on one host, and each core also served three ranks of other cases.

| | `su2-linear-24`, 100 Mbit/s | `uccsd-28`, trained, 60 Mbit/s |
| --- | --- | --- |
| **The first step, and the second, s** | **17.6, 15.2** | **10.5, 9.6** |
| **The limit, s:** the busiest link's bytes in the second | **8.5** | **4.8** |
| The second over the limit | 1.8 | 2.0 |
| Forward ended on 50%, 90%, all, s | 3.0, 3.0, 3.0 | 3.1, 3.1, 3.1 |
| H psi | 12.4, 12.4, 12.4 | 7.0, 7.0, 7.0 |
| Adjoint and update | 17.5, 17.6, 17.6 | 10.4, 10.5, 10.5 |
| Seconds that a rank computed: 50%, 90%, most | 8.2, 9.5, 11.2 | 3.3, 4.5, 5.2 |
| The median rank's seconds of those on a core | 2.6 | 1.0 |
| Until 90% had ended: computing | 47% | 33% |
| Sending or receiving | 39% | 51% |
| On disk | 0% | 0% |
| Waiting for a peer's amplitudes | 5% | 7% |
| Waiting for all ranks, in a sum | 9% | 9% |
| Cores idle | 12% | 11% |
| Single requests, s: the probe, and one `Prepare` | 8.2, 14.1 | 12.4, 11.2 |
| Three steps: the median and the slowest | 15.2, 17.6 | 9.6, 10.5 |

No phase has a tail above 0.1 s, and nothing was retried. Ranks mostly waited for their shared cores, which the tracer counts as computing. Three requests give no slowest 1%.

The tools also read whole traces of small runs with a grid, spare memory, spectra, evolution, CASSCF and `open_run`. That showed [three more faults of the table](bugs/tracer-ended-runs-and-misread-faults.md), which are fixed.

## Release 0.5.0 on 496 machines

These are the workloads of [the first table](#the-table), with a new seed, at 5d509827. They ran on the [largest cluster that we could have](large-runs-0.5.0.md#does-a-job-scale): 496 ranks of one thread, each on its own machine of two EPYC vCPUs. `su2-linear-34` had `--spare-memory-gib 1`, and lent psi.

**A rank has twice the cores and links that it had in the first table, so the steps' ratio is not the release's gain.** The bytes can be compared. The busiest rank's fell from about 4.8 to 4.1 GB and from 5.9 to 2.1.
It is still not the full size of 512 machines with 16 vCPUs. The first column lacks the trace of one machine, which we destroyed later.

| | `su2-linear-34`, step 2 | step 3, after a loss | `uccsd-38`, step 1 |
| --- | --- | --- | --- |
| **The step, s** | **85** | **81** | **96** |
| **The limit, s:** the busiest link's bytes at the probe's 125 MB/s | **33** | **33** | **17** |
| Over the limit | 2.6 | 2.5 | 5.8 |
| The median machine's processor time, s: the rank + tunnel and system | 33 + 33 | 36 + 33 | 25 + 24 |
| `qshard plan` at the probe's rates, s | 47 | 47 | 31 |
| Forward ended on 50%, 90%, all, s | 8.1, 8.2, 8.2 | 9.3, 9.4, 9.4 | 29.6, 29.6, 29.7 |
| H psi | 71.2, 71.3, 71.5 | 67.4, 67.5, 67.9 | 68.3, 68.3, 68.4 |
| Adjoint and update | 85.1, 85.1, 85.2 | 81.1, 81.1, 81.2 | 95.9, 95.9, 96.0 |
| The longest tail of a phase, s | 0.2 | 0.5 | 0.1 |
| From the last rank's end to the client, s | 0.1 | 0.2 | 0.2 |
| Seconds that a rank computed: 50%, 90%, most | 26, 33, **58** | 29, 38, **71** | 15, 22, **39** |
| Until 90% had ended: computing | 31% | 38% | 16% |
| Sending or receiving | 51% | 46% | 29% |
| On disk | 0% | 0% | 0% |
| Waiting for a peer's amplitudes | 12% | 9% | 10% |
| Waiting for all ranks, in a sum | 5% | 7% | 44% |
| Cores idle | 54% | 52% | 70% |
| The share of its time that a machine's host withheld: 50%, 90%, most | 11, 26, 51% | 9, 21, 50% | 14, 33, 62% |
| The most awaited machine's share of all long waits | 14% | 10% | 7% |
| Its seconds: computing, of those on a core, sending | 57, 38, 23 | 71, 55, 8 | 39, 31, 25 |

By phase, in the order of computing, sending, waiting for amplitudes and waiting in a sum:

| % | `su2-linear-34`, step 2 | `uccsd-38` |
| --- | --- | --- |
| Forward | 25, 37, 4, 34 | 8, 29, 15, 49 |
| H psi | 32, 55, 11, 1 | 24, 22, 7, 47 |
| Adjoint | 31, 41, 23, 5 | 15, 39, 10, 35 |

The limit counts the bytes at the interfaces, 4.1 and 2.1 GB. A rank's one thread needs as long or longer, 33 and 25 s, so the cores are no looser a limit than the links.
The first step of `su2-linear-34` took 94 s. Between it and the second, ranks rehearsed for 41 s to test the spares, which a run does once. Four steps give no slowest 1%.

**Why the last were last.** Slower machines, and a little more work. The most awaited ones lost 21 to 51% of their time to their hosts, and needed up to twice the median's processor time as well. Some also held a ninth shard, where most held eight.

### What now stands in the way

1. **The slowest machine is the step.** For `su2-linear-34` its computing and sending add up to 80 of 85 s, and to 79 of 81. The median machine's take 70 and 68, but its "sending" includes trickles from slow peers. With lent psi, waiting in sums fell from a quarter of the step to 5 to 7%, so little is left to gain by coordinating better.
   Only less work for slow machines would help. Shares are fixed at a launch, and no machine here was slow enough to be set aside.
2. **A sector's first step waits in sums,** for 44% of its time. Its 36 remaps are small at this size, 1.6 GB a machine in all. We suspect the barriers around the remaps that are timed in an epoch's first step, but did not trace a second step, which would tell.
3. **Fewer bytes no longer pay by themselves.** `uccsd-38` sends about a third of what it did, and is further from its limit. [On 32 machines](large-runs-0.5.0.md#is-the-gain-over-041-real), too, steps gained far less than bytes.
4. **The forecast is 32 to 58% of the truth,** since it still knows one speed for all machines.
