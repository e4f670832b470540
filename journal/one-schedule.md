# One schedule of computing and sending

**Problem.** Nine files rewrote one list of actions in turn: hops, direct runs, pipelines, bridges, short runs and excursions. The ranks and the forecast each assembled the result.
Every planned way to send less (copies of psi, psi lent in rounds, a second home) would have been one more special case.

**Choice.** Tasks name their buffers and the bits that may cut them. One rule cuts them, and a simulation of two queues orders them ([the schedule](../docs/internals/schedule.md)).
The order is static, so that all ranks start their exchanges alike, a request can be replayed, and the forecast prices the very list that runs.

## The order, by forecast

48 cases: six families at 24 to 44 qubits, on 4 to 512 ranks, even and uneven counts, and links of 0.4 to 200 Gbit/s. Five were ordered for 25 Gbit/s and priced on a slower link.
Figures are steps over those of the old order, which the new prices reproduce within 1.4%.

| Option | Mean | Worst |
| --- | --- | --- |
| Greedy queues, ordered for the link's whole time | 0.998 | 1.025 |
| The link taken as 2, 1.5, 0.75 and 0.5 times as slow | 1.014, 1.008, 0.994, 0.999 | 1.077, 1.056, 1.019, 1.040 |
| Up to 5, 6 or 8 bits in a task, for 4 | 0.998 | 1.025 |
| Ordered for the time in which sending leaves the cores idle | 0.993 | 1.019 |
| And the cores leave a long task for later, if it has time to spare | **0.992** | 1.012 |
| And they serve the exchange that needs least work, not the earliest | **0.992** | 1.012 |

Without the fifth row, a home group's pass began just before an excursion's remap arrived, and left the link idle. The last row matters for borrowed rounds: serving the earliest
exchange filled all buffers and then emptied them, and exposed 4 to 6 rounds of 12. Now one is exposed, as in the order that was written by hand.

| Site, forecast seconds | Old | New |
| --- | --- | --- |
| 38 qubits, 512 ranks, 7.5 Gbit/s: `su2-linear`, `ladder`, `scramble` | 114.5, 89.7, 512.6 | 114.1, 89.4, 511.8 |
| 40 qubits, 32 ranks, 30 Gbit/s: `uccsd`, `lucj`, `uccsd-mp2` | 33.6, 60.5, 136.2 | 33.6, 58.6, 136.1 |
| 44 qubits, 32 ranks, 200 Gbit/s, the same three | 77.3, 173.9, 217.6 | 76.6, 170.5, 215.8 |

Those are of the first row. Making and pricing a schedule takes about half as long as before.

**Pauses.** A general order need never empty the link, and forcing it to would have put a barrier after each remap. So only ranks that do pause wait for their pieces.

## Measured

`benchmarks.limited_links` on 16 namespaces with one vCPU each at 500 Mbit/s, on a quiet EPYC. Seconds a step, in three alternating runs. The last energies had the same bits.

| Workload | Old | New |
| --- | --- | --- |
| `su2-linear-24` | 5.15, 4.51, 4.97 | 4.51, 4.50, 4.37 |
| `ladder-24` | 4.67, 4.07, 4.51 | 3.78, 3.83, 3.80 |
| `uccsd-28` | 2.20, 2.07, 2.13 | 2.16, 2.04, 2.01 |
| `lucj-28` | 3.52, 2.79, 3.30 | 2.81, 2.82, 2.75 |

Other namespaces ran beside them, and loaded the machine differently for the two versions. So we count this as no loss, and not as a gain. On one rank `ladder-26` took 2.39 s before and 2.26 after.

The same runs found two faults that all tests had passed. Both are mended, and **these runs were not repeated**.

| Seen | Cause |
| --- | --- |
| On one machine, `uccsd-30` on 8 ranks took 1.63 s for 1.42, and `ladder-26` on 7 took 4.24 for 4.02, all of it in exchanges | Remaps got views of the vectors. The arena knows its own by identity, so they fell back to the rings |
| On 15 namespaces `ladder-26` ran on only 8 ranks (16.3 s for 13.5), and `uccsd-mp2-28` after it took 18.4 for 10.2 | The probe ran a home group's sweep on all of a rank's shards, which crashed a lone rank of that placement. Mended, the cluster's probe ends and all 15 ranks start |

## An independent attempt

A model that wrote none of this tried to break it, and found no wrong bit and no hang. Pieces were made tiny, so that small states were cut.

| Tried | Against 0.4.1 |
| --- | --- |
| Its runs of `ladder-20`, `uccsd-22` and `lucj-20`, resumed over TCP on 2, 3, 5, 7 and 12 ranks | The same energies and gradient norms |
| Its `exact` search and density matrices on 3 and 7 ranks, and `simulate --run` on 5 and 7 | The same |
| A handover, a saved position and a lost machine, on fresh clusters of 3, 4 and 5 machines. Two runs paused with pieces on the wire | The same energies |

No test had paused inside a run of direct passes, since only larger sectors have such points. `tests/rank/test_take_over.py` now does. A position that 0.4.1 saved was not tried: its hash of the pieces differs, so it should be refused.

Whole steps on one EPYC with 32 vCPUs, in seconds, in three alternating runs. Brackets hold the seconds for which that run's vCPUs waited for their busy host.

| Workload, ranks | 0.4.1 | New |
| --- | --- | --- |
| `uccsd-30`, 8 | 1.61 (3), 1.59 (5), 1.61 (12) | 1.54 (2), 1.81 (21), 2.43 (71) |
| `uccsd-16`, 1 | 0.006, 0.005, 0.009 | 0.006, 0.006, 0.008 |
| `ladder-24`, 7 | 1.00 (24), 1.21 (92), 1.68 (127) | 1.49 (123), 1.26 (107), 1.38 (86) |
| `lucj-28`, 15, in the same runs | 0.88, 1.08, 1.25 | 1.30, 1.47, 1.31 |
| `su2-linear-24`, 16, likewise | 1.31, 1.74, 1.93 | 1.81, 1.85, 1.60 |

The one quiet pair shows the loss on `uccsd-30` gone: exchanges took 0.28 s for 0.30. The rest follows the host's load.

So we timed it again on a quiet EPYC of 32 cores, in turn, three times each. Each figure is the median of three steps, in seconds. The new code also has the planner without cliffs.

| Workload, ranks | 0.4.1 | New |
| --- | --- | --- |
| `lucj-28`, 15 | 0.83, 0.85, 0.86 | 0.90, 0.87, 0.89 |
| `uccsd-30`, 8 | 1.46, 1.47, 1.45 | 1.48, 1.47, 1.53 |
| `uccsd-30`, 1 | 0.94, 0.91, 0.90 | 0.93, 0.97, 0.98 |
| `ladder-26`, 1 | 2.13, 2.12, 2.09 | 2.20, 2.07, 2.19 |
| `ladder-24`, 7 | 0.98, 0.94, 0.98 | 0.96, 0.97, 0.99 |
| `su2-linear-24`, 16 | 1.29, 1.29, 1.31 | 1.37, 1.30, 1.32 |
| Geometric mean | 1.207, 1.196, 1.202 | 1.234, 1.216, 1.251 |

**Steps were 2.7% slower,** and the ranges do not overlap. The time is in the computing phases, also on one rank, which has nothing to schedule. We have not found the cause. The new code always ran second, and the order was not reversed.

## Pricing plans by their schedules

### For every choice: not adopted

The forecast prices schedules, but for most choices the planner adds up work and bytes. We tried schedules on up to 66 plans ([the patch](one-schedule/planner_prices.patch)), and forecast each choice on one machine and on three networks.

| The planner counts | Best | Worst |
| --- | --- | --- |
| All hidden time | 0.95 | 1.29, on one machine |
| The same, with the busiest link alone | 0.82 | 1.29 |
| Half or a quarter of it, and all if the network is known | 0.88 | 1.29 |
| 0.4 of it, among options that lose at most 10% if nothing is hidden | 0.88 | 1.01 |

We had expected a better price to choose better. But a plan must serve any network, and hidden time makes uneven shards look free, which on one machine they are not. Most choices did not change at all.
The last row is the patch. It still breaks the bound on the busiest link of 60 ranks out of 64, divides by zero for plans without work, and lets calibrated rates reach the planner through the choice of hops.

### For lending psi: adopted

We forced all four plans of a full vector, and forecast each at 38 qubits on 512 ranks of 16 vCPUs and 7.5 Gbit/s, with the grid. Seconds with no spare memory, and with 4.4 vectors of it:

| Plan | `su2-linear` | `ladder` | `scramble` | CZ on all pairs |
| --- | --- | --- | --- | --- |
| A tour | 94, 94 | **74, 69** | 411, 388 | 274, 254 |
| A tour with home as a stop | 83, 83 | 79, 77 | **398, 376** | **262, 242** |
| Lent | 87, 73 | 91, 56 | 519, 377 | 330, 241 |
| Lent with home as a stop | **72, 61** | 95, 56 | 504, 364 | 317, 229 |

The estimates chose the bold ones. They were right about the stop every time, so that choice keeps them. But they priced lending in two vectors alone, and cost `ladder` a fifth on any machine with room.
So where they refuse to lend, the plan has a grid, and a sweep sends under six vectors, both plans are now finished and priced by their schedules. That takes about 5 s at this size.

Lending is taken if it gains, with four spare vectors, at least half of what it loses with none. **That is a trade:** `ladder` in exactly two vectors goes from 74 to 91 s, where 0.4.1 took 90. One spare vector makes it 76.
The loss may be 30% on links. A state that one machine could hold may lose nothing there, which refused 24 and 26 qubits on 8 ranks, where links would have gained 17% and one machine without room lost 19%.

The table also found a fault. After a short last stage, the placement could end the circuit with other global qubits than lent psi's stops were made for. `scramble` then paid for a stop at home, and H still sent 7.7 vectors for 6.

### Why 24 qubits gained nothing

`ladder-24` on 16 ranks sent the same bytes as in 0.4.1. Its vector of 128 MiB was too small for kept states, which now start at 16 MiB. Its shards of 8 MiB are too small for rotated bases, and so for lending and for home as a stop.
Forced, that stop gains 3% there. For `su2-linear-24` lending loses 9%, since it takes four stops. So only the first was mended.

### A second home: still not built

With the grid, `su2-linear-38` is forecast at 61 s, of which its cores compute for 42 and also carry the transport. A second home adds 11 to 13 s of sweeps to them, so it [could reach](lent-psi.md#a-second-home-not-built) about 62 s, and loses.

## What keeps an order of its own

| What | Why |
| --- | --- |
| Direct passes, on a second team | A round is far shorter than a slice of the passes beside it. One thread would starve the link, or need much larger buffers |
| Streams | Ranks have unequal numbers of blocks, and rounds would add a copy on one machine |

Neither alternative was built.

**Length.** The schedule and its executor came as 856 lines, and took 823 out of other files. Simpler rules for joining passes, for direct runs and for overflow shards later removed 40 of the 856.
They have since gained about 200 for rounds, lent psi and kept states.
