# Rotated bases on the full vector

## Problem

H psi was 85% of the computing of `su2-linear-38` on 512 ranks, which was projected to take 22.5 days where users have 14. [Rotated bases](rotated-bases.md) need a fifth of the
multiply-adds, and [their kernel](rotated-kernel.md) works on a matrix of row strings by column strings. A shard of the full vector is no such matrix, and it must stay divisible.

Times here are nanoseconds of one thread for each double of a shard. The budget, at the forecast's rates and 25 Gbit/s:

| | Step for the target | Sweeps and the rest | Left for H | H in 0.3.0: computing, exposed wire |
| --- | --- | --- | --- | --- |
| `ladder-38`, 10 days | 42 s | 17 s | 497 | 745, 64 |
| `su2-linear-38`, 14 days | 59 s | 12 s | 470 | 745, 71 |

Nine vectors are on the wire for 280, and keep the cores busy for 54 of that. So halving the arithmetic is enough only if most of the wire stays hidden.

## One stored pass for each trip

A sector stores a whole stop as one pass. Here that pass would need all 29 local axes, so a plan for 512 ranks could go neither on 511 nor on 1,024.

| Option | Steps of a hop and a turn (counted) | Verdict |
| --- | --- | --- |
| Leave three rows unturned in each pass | 22 or 23 | A third more time between the spins |
| Tiles of 12 by 15 orbitals | 42, with smaller hops | Bound by memory |
| Tiles of 10 by 10 orbitals, which fit L2 and leave psi alone | 120 | No gain at 28 qubits |
| Hops and turns as separate passes | 17 | Built |

A hop needs only the columns local, and a turn only the rows. The placement may move any other axes between them, although the state is then sorted and turned.
Each pass is one trip of the sector's kernel. The only new step sorts a band in place along the permutation's cycles, for 1.2 a vector, since a band of 16 MiB is too large for scratch.

The price shows after a loss, when the inner bits change at every pass. The busiest link's load, relative to that before the loss:

| `ladder-38` on 511 ranks | 0.3.0 | 4,096 shards | 8,192 | 16,384 |
| --- | --- | --- | --- | --- |
| Counted | 1.43 | 1.86 | 1.47 | 1.26 |

So large shards are now cut finer. The tests' bound of 1.5 is only just met for `ladder-34` on 60 of 64 ranks (1.498).

The exchange sent negative zeros as positive ones. The kernel's check adds up raw bits, so a remap inside a visit could have looked like damage. These phases now keep the sign.

## Three tours

| At 38 qubits on 512 ranks | Vectors sent (counted) | Bases | Time on a real shard |
| --- | --- | --- | --- |
| Parities and seven rows global at four stops, and a fifth stop for the rows' own terms | 10.5 | 19 | Not timed, since it sends over 9 |
| [Dealt out by electron counts](rotated-full-vector/dealt_tour.py), then a sector's passes | 8.1 | 14 or 15 | 528, of which 25 sort, at a busier time |
| Three stops of rows and one of columns | 8.9 | 17, or 16 if complex | 424 |

Dealing needs an uneven exchange in place, which does not exist, and its fullest rank holds 8% more with a greedy packing. Its stops cannot run in slices, so they would hide little of the wire.
Electron counts modulo 4 have the same trouble. They are even to 0.2% over 19 orbitals, but only to 1.6% over the 14 that home has local, so no swap of bits reaches them.

Three stops cannot have seven disjoint rows each. The third fills up with two columns, and 1,715 of the 37,336 flips are then left to electron passes. They take 47, a ninth of the time.
A complex state escapes that: its imaginary axis is global, which leaves six orbitals. On 8 ranks the same axis makes one stop enough.

## Overlap

Hops can be sliced only by rows and turns only by columns, so a chain hides nothing. The wire is hidden behind each spin's own terms, which are dealt to the ends of the stops.

| Each change, for `ladder-38` | Exposed wire (forecast) |
| --- | --- |
| The stops in the order of electron passes | 190 |
| The stop of columns between two of rows, swapped axes last in each side, and the shuffle before the remap | 164 |
| Home takes all leftover terms that it can, so that the other tiles spare the rows that are sliced. Own terms were also priced anew | 108 |

The shuffle that exchanges the spins' roles moves every bit, and so ends all slices. It goes on the side of the remap that has nothing to hide it behind.

Not built: between two stops of rows the columns could stay sorted, and their counts could be the slices. We estimate a gain of 58 for `su2-linear-38`, but no set of counts is exactly half of the columns.

## Measured

[passes.py](rotated-full-vector/passes.py) times all of H's passes and shuffles on one shard. These are single runs in turn, on 4 threads of a busy Emerald Rapids.

| Workload, ranks | 0.3.0 | Now | Gain |
| --- | --- | --- | --- |
| `ladder-26`, 1, the energy alone | 135 | 90 | 1.5 |
| `su2-linear-28`, 8 | 260 | 113 | 2.3 |
| `ladder-28`, 16 | 268 | 154 | 1.7 |
| `ladder-38`, 512, on slices of 1/32 | 842 | 424 | 2.0 |
| `su2-linear-38`, 512, on slices, side by side on 2 threads each (medians) | 668 | 334 | 2.0 |

`ladder-38` began at 712. Shorter chains within a spin and the kernel's hops took it to 589, and its turns and column trips to 424. Those three were timed under different loads.

The rates were fitted to these. On an EPYC with AVX2 and 512 KiB of L2 a core, which ran nothing else, the gain is smaller. These are three rounds in turn on a fresh seed, of which the host disturbed the third.
The energies of `ladder-28` agreed to 2e-16.

| Workload, ranks, threads | 0.3.0 | Now | Gain of the medians | Wanted |
| --- | --- | --- | --- | --- |
| `ladder-28`, 1, 8 | 250, 255, 457 | 135, 139, 285 | 1.83 | 1.6 |
| `ladder-28`, 1, 32 | 426, 396, 440 | 272, 266, 443 | 1.57 | 1.6 |
| `ladder-38`, 512, 32 | 1,901, 1,816, 3,058 | 1,247, 1,221, 2,043 | 1.52 | 2.0 |
| `su2-linear-38`, 512, 32 | 1,926, 1,937, 3,128 | 1,059, 1,109, 1,727 | 1.75 | 2.0 |

With all 32 threads busy, a plain trip of one vector takes 5.5 there. The 470 bytes that a double moves at 28 qubits are then 160 of the 272. At 38 qubits the band passes take two thirds of the time, since 32 bands of 12 MB overflow L3.
[Hops ordered for a smaller cache](rotated-traffic.md) came next, and gained little.

The projections were 10.3 days for `ladder-38` and 14.2 for `su2-linear-38`. They fell to 9.9 and 13.6 when the forecast stopped counting a remap's trip twice, which made nothing quicker.
They assume gains of 1.9 and 2.1. At the EPYC's, both targets would be missed. The first and the last leg expose about 17 each that the neighbouring sweeps could hide.

A thread of the Xeon reads a vector from memory in 1.0, and does 37 multiply-adds in that time. At 38 qubits a hop reads both vectors three times, so its floor is about 6, and it takes 5.4 with help from L3.
A turn's floor is 2, and it takes 3.4. Own terms take 140 of the 424, and sorting, shuffles and frames 65.

## Wrong guesses

- We expected strides that are powers of two to cost much. A trip by columns took 1.3 a vector with or without a skew, for 256 bands, and 3.5 only if neighbouring columns went to different threads. Stores past the cache lost.
- Five pieces for a spin's own terms were no quicker than one block of 19 orbitals (233 against 244, within the noise). They stay, because they can be dealt to several remaps.
- We feared the planning time. Fitting takes 0.08 s at 24 qubits, less than the covering designs that it replaces.

## What keeps electron passes

They skip blocks of zeros, and a turn makes noise of them. The planner therefore asks for as many unconditional rotations as qubits. Water keeps them by cost, with a quarter of the terms.
The rule cannot see the angles. With all of them exactly 0, a gradient at 24 qubits took 2.1 s where 0.3.0 took 0.95.
So hops, blocks and turns now skip the bands and columns that hold only zeros. They look in the vectors, since a copy that was damaged to zero would escape the balance.
On one determinant and one thread, H psi of `ladder-24` takes 0.37 to 0.39 s against 0.3.0's 0.49 to 0.54, and 1.69 on a filled state. Its first call, which builds the tables, takes 0.59.
**A run's first step is still slower on many threads.** On 32 of the EPYC, H psi of `ladder-26` took 0.69 and 0.65 s against 0.23, and the step 2.5 against 1.9. We suspect the tables, which one thread builds.

The bound on what the weights miss was 3e-13 to 2e-12 for H2O2 and HSOH with and without core orbitals, at 28 and 38 qubits. The budget is 3.2e-12.
