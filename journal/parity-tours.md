# A closed tour for H on the full vector, with parities as global bits

## Problem

At 38 qubits on 512 ranks, H sent 14.8 vectors: seven layouts ([hamiltonian-layouts.md](hamiltonian-layouts.md)), a remap into them
and one back. That was over half of `ladder`'s step, and most of `su2-linear`'s.

## Each change by itself

Vectors sent from the circuit's last layout and back, counted for a molecule without symmetry at 38 qubits.

| Ranks | 2 | 4 | 8 | 32 | 512 | 1,024 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | | | | | 14.75 | 16.64 |
| A closed tour | 3.5 | 6.0 | 7.0 | 8.28 | 10.68 | 12.57 |
| With both spins' parities global | 1.5 | 2.25 | 5.25 | 7.62 | 8.89 | 10.45 |

At 28 qubits, 2, 4, 8 and 32 ranks sent 3.5, 6.0, 7.25 and 9.38 before, and the same as above now. We had expected parities to matter only where they save a
stop. They gain most on 2 and 4 ranks, where one stop holds everything.

| On 512 ranks | Electron passes | Cycles of products, by the model | Shuffles and changes of frame |
| --- | --- | --- | --- |
| Before | 46 | 15,375 | 16 |
| With parities | 50 | 16,121 | 18 |
| And ordered for overlap | 50 | 16,148 | 30 |

Measured with `benchmarks.shard_time` on 8 cores of a busy machine, one step each after a warm-up, H's passes and all shuffles took 2.8 s before and 2.7 s now for `ladder-32` on 64 ranks.
For `ladder-28` they took 3.5 and 2.9 s on 2 ranks, and 0.71 and 0.80 s on 8. The unchanged sweeps varied by as much, so this shows only that the arithmetic is about what it was.

With two-electron spin-orbit coupling, the tour has no parities. It sends 8.7 instead of 13.7 at 26 qubits on 32 ranks, in 43 passes instead of 36, and 8.4 instead of 9.8 at 24 on 16.

## How the kernel sees a parity

An axis that holds a spin's parity leaves one mode, the pivot, without an axis. Flipping any other mode of that spin then flips the pivot too.

1. **Fixed pivots**, with one change of basis before H, as for a parity-encoded operator. This looked simplest, and fails twice.
   Four stops of 7 qubits and a home of 9 leave one spare qubit, and a pivot cannot be global. And a tile with both pivots has no lanes: every other
   axis flips one of them, so 16 lanes would have different electron counts. Not built.
2. **Pivots outside every tile.** A tile could then never hold all local modes of a spin. But those are the best tiles: with 12 local
   orbitals of one spin, a stop needs 6 passes, and we estimated 15 without them. Not built.
3. **Pivots change with the lanes.** Lanes of one spin need that spin's pivot outside the tile. The other pivot may be inside, and the kernel then
   skips the half of the blocks that have the wrong count. Built. A change of lanes cost a shuffle anyway, and the pass that changes the pivot does both.

The kernel only had to read an occupation as the parity of a mask instead of as a bit. Packed lanes may differ in any axes, so they
rule parities out. They serve shards of up to 1 MiB and states of up to 16 MiB, where bytes matter little.

We kept the changes of frame inside the operator's phase. Merging the first and the last into the sweeps would save two trips of 50. But the checks of energies,
observables and pools compare psi's digest around that phase, and none of them had to change.

## Stops of one spin

`find_tour` gives few stops, but with qubits of both spins. What such a stop is the first to hold is no product of pairs, and takes many small tiles.
A second search assumes a complete molecule. It counts the missed excitations by inclusion and exclusion, in 2^stops terms instead of
37,336, and so can afford to anneal the legs' volume and the stops' spins together.

| Qubits, ranks | `find_tour` alone: vectors, passes, products | Rearranged |
| --- | --- | --- |
| 38, 512 | 8.95, 55, 16,499 | 8.89, 50, 16,121 |
| 38, 1,024 | 10.85, 68, 18,595 | 10.45, 50, 15,924 |
| 30, 256 | 10.37, 51, 8,227 | 9.75, 31, 6,051 |
| 28, 64 | 8.58, 43, 6,160 | 8.25, 19, 4,461 |

Without parities, `find_tour` took ten stops on 1,024 ranks, which sent more than the old layouts. The second search finds seven.
Its first penalty for missed excitations was too mild, and it then made all stops equal, which sends nothing.

At first each stop weighed its own tiles against the headroom that they leave. One cheap stop then took it from all the others: at 28 qubits on 32 ranks a shard could be halved once instead of three
times. The penalty now applies to the whole tour.

## Order for overlap

Consecutive tiles had no free axis in common, so only one or two passes beside each remap could run in slices. Each stop now begins and ends with as many tiles as leave three
axes alone, lanes included. H's time by the forecast, in nanoseconds for each double of a rank:

| Qubits, ranks | Price of a double sent | Arithmetic, before and after | Hidden | Whole phase |
| --- | --- | --- | --- | --- |
| 38, 512 | 65 | 714, 740 | 200, 420 | 1,088, 894 |
| The same with two axes | 65 | 714, 731 | 200, 337 | 1,088, 967 |
| 38, 1,000 | 65 | 802, 807 | 246, 256 | 1,584, 1,455 |
| 36, 256 | 30 | 579, 592 | 192, 195 | 649, 659 |
| 34, 64 | 30 | 462, 478 | 157, 219 | 552, 518 |
| 34, 8 | 30 | 461, 473 | 83, 86 | 536, 545 |
| 30, 32 | 30 | 292, 309 | 111, 128 | 409, 410 |
| 28, 8 | 30 | 226, 249 | 66, 89 | 317, 318 |

On 1,000 ranks the gain is of another kind: inner bits change less often, so overflow shards travel less. The order is used from five global bits and
shards of 2²⁶ doubles. These are forecasts; we did not time it on a cluster.

After a loss, on 511 ranks, the busiest link then carried just over 1.5 times its former load, which is the bound that the tests hold. The tiles in the middle of a stop are now grouped
in the same way. H's remaps fell from 25 to 19, and its busiest link from 13.4 vectors to 12.4. The phase went from 1,329 to 1,270 on 511 ranks, but from 894 to 933 on 512.

## What stays

The old layouts remain for growing circuits whose runs began in formats 1 and 2, which must be planned as they were. The same code plans one rank, so its passes did not change.
