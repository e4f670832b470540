# Plans that stay cheap on more ranks

## Problem

Forecasts of release 0.4.1 did not fall smoothly with the ranks. `lucj-40` took 68 s on 128 ranks and 93 s on 256, and sent 2.4 times the bytes.
Each such cliff was a change from a split of the rows alone to one of both sides, which has no spin swaps, rotated bases or late terms. A plan took up to 228 processor seconds, and water on 1,024 ranks got none in 330.

`promising_splits` gave a whole plan only to splits with a good estimate, and that estimate came from the full vector's greedy stage search. It knew no swaps, direct exchanges or zeros.
For `uccsd-34` on 32 ranks it expected 11.4 vectors a sweep, where the plan sends 3.2. It also took H psi to send 7 vectors on any split of the rows, and 9 on any other. The truth is 4 to 12, and 9 to 21.

Bytes and steps below are forecasts, for 16 threads and 7.5 Gbit/s, unless they are called measured. A *vector* is the bytes of one stored state.
Processor seconds are from single runs on a machine with ten runnable threads a core, so they are rough, and on the high side.

## The estimate

| Option | Result |
| --- | --- |
| Always plan the rows alone as well | It removes the large cliffs, but adds 5 to 15 s, and up to 93. The estimate would still pick the wrong number of bits |
| The first rounds of the sector's own search, by their price | 5.0 vectors for that sweep. But the price includes waiting for peers, which made water's sweep on 9 bits 19.3 vectors where it sends 1.4 |
| The same search, with no price for waiting | Water fell to 3.3. But the real search does pay for waiting, and then sends more. So a split of 6 + 5 bits seemed near the best for water, and sent 80 GB against 15. `uccsd-34` on 512 ranks got 5 + 5 bits, and 223 GB against 186 |
| The real prices, and then only the bytes of what they choose | Chosen. It takes 0.5 to 3 s for a split |

The whole search sends 0.7 to 1.0 of what its first rounds do, and less for dilute sectors, so the estimate takes 0.7. H psi is counted from the lengths of the tours over the operator's own flips, or from a pair pass if that sends less.
Splits are searched only while they may be chosen, and a finer one is taken to send no less than a coarser one.

We first left the arithmetic the same for all splits. But whole plans showed rotated bases at 0.55 to 0.95 of the blocks' arithmetic, so a hopeless rival was planned for `lucj-40` and `uccsd-44`, at 10 s each. They now count 550 ns a double for 800.
We also took the best estimate of each kind at first. That gave `lucj-40` 8 bits on 64 ranks, and a fourth stop. The coarsest split near the best is right, since the placement can cut it finer and cannot join it.

At most two splits are now planned, where it was four. Half storage plans one. Below 2^16 states the split with the fewest bits is always planned too.
Without that, water in 14 qubits took four shards on two ranks, as the changed bits of a stored run showed.

## Each change by itself

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The estimate | `lucj-40` on 256 ranks | 15.3 TB | 6.5 TB |
| | The same on 512 | 19.6 TB, 48.6 s | 8.6 TB, 24.4 s |
| | `uccsd-34` on 32 | 88 GB | 71 GB |
| Scratch counts only six global bits. It needs the new estimate to be offered the split | `uccsd-44` on 256 | 87 TB, 525 s | 53 TB, 330 s |
| A near tie goes to the split with less padding | Cr2 in 44 qubits on 256 | 552 GB stored, 10.4 TB, 57.8 s | 499 GB, 10.1 TB, 59.7 s |
| The shortest tour settles the families of terms for the others, and pairs of blocks are priced once | Planning Cr2 with 5 + 4 bits | 16 s | 10 s |
| The fullest rank's size is kept, and not counted again for each direct exchange | Planning water on 1,024 | 37% of the time | Nothing |
| A plan is placed once for all comparisons | Where half storage is planned | Three placements | One |
| Half storage is ruled out by its turning alone | Planning water on 1,024 | 12 s for a placement | Nothing |

**Scratch.** A thread of rotated bases holds 128 bytes for each string, and that had to be under 48 MiB or 1/256 of a shard. So 44 qubits lost them from 256 ranks on.
Comparing with the real memory would make a run's bits depend on its machines. But a thread's scratch does not grow with the ranks. With six bits, any square sector passes one of the two tests, and nothing changes up to 64 shards.
The price at 44 qubits is 1.4 GB for 16 threads, beside 20 GB of vectors on 512 ranks.

**Counting machines** had judged all counts up to twice the least by one plan. Once that plan had a bit less, it asked for 24 machines where 20 fit. It now tries again with the plan of the count that it found.

**Padding.** With labels, global columns store 9 to 19% more. The rows alone are up to 8% slower there by the planner's prices, and on 512 ranks send 10% more. We give that up, so that more ranks never store more.

## Old and new

Gigabytes that a step sends, and in brackets the ratio to half as many ranks. Old figures are of the split that 0.4.1 chose, where that differed. Those marked * are from another seed of the same family.

| Ranks | 16 | 32 | 64 | 128 | 256 | 512 |
| --- | --- | --- | --- | --- | --- | --- |
| `lucj-40` | 5,144 | 5,306 (1.03) | 5,382 (1.01) | 6,455 (1.20) | 6,477 (1.00) | 8,593 (**1.33**) |
| 0.4.1 | | | | | 15,300 | 19,570 |
| `uccsd-38` | 695 | 767 (1.10) | 925 (1.21) | 1,084 (1.17) | 1,383 (1.28) | 1,604 (1.16) |
| 0.4.1 | | | | 1,580* | 2,130* | 2,280* |
| `uccsd-34` | 52 | 71 (**1.37**) | 98 (**1.38**) | 117 (1.19) | 155 (**1.32**) | 186 (1.20) |
| 0.4.1 | | 88 | 92 | 126* | 159 | |
| `uccsd-44` | 35,390 | 38,050 (1.08) | 39,390 (1.04) | 43,350 (1.10) | 53,400 (1.23) | 67,980 (1.27) |
| 0.4.1 | | | | | 87,440 | |
| Cr2 in 44 qubits | 5,652 | 5,806 (1.03) | 6,945 (1.20) | 7,892 (1.14) | 10,110 (1.28) | 12,160 (1.20) |
| 0.4.1 | | | | | 10,430 | 11,000 |
| Water in 38 qubits | 4.8 | 15.1 (**3.1**) | 17.3 (1.14) | 17.0 (0.98) | 17.8 (1.05) | 18.9 (1.06) |
| 0.4.1 | | | 16.2* | 63.6* | | |

Each stores the same on all counts, but for water, which takes half storage on 16 ranks and nowhere else. In 0.4.1 its size changed three times, and Cr2's grew twice.

| Processor seconds to plan | 0.4.1, with the forecast | Now | With the forecast |
| --- | --- | --- | --- |
| Water on 16 to 512 ranks | 59 to 228* | 13 to 27 | 16 to 40 |
| Water on 1,024 | None in 330* | 19 | 39 |
| Cr2 on 256 | 40 | 11 | 15 |
| `uccsd-44` on 256 | 27 | 7 | 12 |
| `lucj-40` on 512 | 22 | 20 | 21 |
| The slowest of the other plans above | | 24 | 26 |

## Measured

One gradient of `lucj-28` at random angles, on 64 ranks of one machine, over TCP:

| | Counted by `plan` | Sent |
| --- | --- | --- |
| 0.4.1 | 4.789 GB | 4.793 GB |
| Now | 2.525 GB | 2.532 GB |

The energies differ by 9e-16, and the 642 derivatives by at most 3e-14. The machine was too busy to time the steps.

## Planning time, again

A whole run of `uccsd-mp2-28` on 16 machines took 130 s, against 90 with 0.4.1. Planning had doubled, since both an even plan and one that splits both spins are made, each after an estimate by the same search.
Processor seconds, in single runs on a crowded machine. Only the third change alters plans.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The beam for idle axes is compiled, and a scan leaves a gate at its first blocked predecessor | `uccsd-mp2-28` on 16, which 0.4.1 plans in 5.6 | 11.1 | 7.4 |
| Searches are remembered, and so are counts of reached amplitudes, which most direct exchanges share | The same, with the next row | 7.4 | 4.7 |
| The searches with and without spin swaps share one budget | `uccsd-mp2-44` on 1,024, with its marks and with the row above | 42 | 31 |
| The search for bases multiplies only the pairs within a stop | Those bases for `uccsd-44` on 1,024 | About 13 | About 3 |
| Spin swaps are counted only for prefixes that hold strings, and a test of one axis is looked up | Marks for water on 1,024 | 25 | 15 |

On 16 namespaces the first step of that run now began after 59 s, and with 0.4.1 after 65, when all shared two cores.

The slowest plans that we then found, in processor seconds for reading, planning and the grid, with three runnable threads a core:

| Case | Ranks | Seconds |
| --- | --- | --- |
| `uccsd-44` | 1,024 | 20 |
| `uccsd-mp2-40` | 512 | 22 |
| `uccsd-mp2-44` | 1,024 | 29 |
| Water in 38 qubits | 32, and 1,024 | 28, and 16 |
| `scramble-38`, which took 38 with 0.4.1 | 512 | **39 and 44** |

`scramble-38` spends about 10 s in each of three searches: for stages, for openings and for names. With a sixteenth of the budget, the first found equally good stages. That is one circuit, so the budget stays.

## A longer search does not shorten the sweeps of `uccsd-mp2`

Vectors of its 1,000 doubles at 40 qubits, in one sweep on 32 ranks:

| Gates looked at, in 2^30 | 0 | 1/4 | 1 | 4 |
| --- | --- | --- | --- | --- |
| Five global rows, with spin swaps allowed | 13.3 | 13.0 | 12.8 | 12.9 |
| Three rows and two columns | 11.0 | 10.9 | 10.6 | 10.5 |

Doubles that share an orbital do not commute, and the graph already knows that all others do. Either split takes about 20 stages, and the rows alone take 100 direct exchanges for 55.
So the 17% lie in the split. To use it, the sweeps would need another split than the tour, and so other shards within a step. That was not built.

## What remains

The figures for `uccsd` are from before [even storage](even-tour.md#forecasts).

- **Tours have steps of their own.** Nine global orbitals of 20 need six stops, where eight need four. So `lucj-40` sends 1.33 times as much on 512 ranks as on 256. Five stops cover all pairs only if 5/9 of the orbitals are local, and 11 of 20 just miss that.
- **`uccsd-34` grows by up to 1.38.** With a third of its rows global, both its sweeps and its tour lengthen at every bit. On 64 ranks both sides would send less, and take longer.
- **34 qubits on 512 ranks.** Nine of 17 orbitals name only 511 shards, so the rows need ten bits, and ten stops. The pinned circuit then sends 1.73 times as much. A placement that left one rank idle would avoid it, and was not built.
- **Half storage still ends** at some number of ranks, where a small sector's size jumps. Every rank turns all the integrals, and the density matrices' tour grows quickly. Deciding once for all counts would cost water a factor of about three on one side or the other, for some megabytes a rank. Sharing the turning out was not tried.
- **Swaps with labels** were not tried. Cr2 no longer has a cliff without them, but its sweeps would send less.
- **Placing** now takes as long as planning for dilute sectors on many ranks. Most of it counts each direct exchange on each shard.
- We expected the search for blocks to dominate water's time, and meant to skip it where a pair pass must win. With the right splits it takes 1 s of a plan's 7, so that was not built.

## A plan that lost its overlap

The fault trials' wide workload for an irrep, of 24 qubits on 4 ranks, now splits only rows. The planner prices that 0.3% lower, though it sends 8% more and its forward passes leave no bit to slice by: the planner's prices still ignore overlap.
The workload has 26 qubits since, so that faults still strike an overlapped forward sweep. Its reference is a full vector, which now takes several times as long in the slow trials.
