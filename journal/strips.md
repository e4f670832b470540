# Excitations rotated in place

"ns" is core-nanoseconds for each stored double. A *trip* reads and writes one whole vector, and a pass's *weight* is how often its rotations touch an average amplitude.
The Xeon is a shared Emerald Rapids with a load of 50 to 120 on 32 vCPUs. Its speed changed by two times within minutes, so only figures of one table row or one sentence compare.

## Problem

A pass of blocks copies its amplitudes into vector lanes and back. With scattered excitations that was three quarters of its time, and `uccsd-mp2-30` made 464 trips.

A C prototype with no copies had gained only 1.2 on Zen 5, so we expected to reject it and to tune the copies. But on the Xeon it gained 2.4, and 4.4 with
[parities](parity-skipping.md). For `uccsd` it gained 1.0 and 1.4.

| Bound on the Xeon, 4 threads | ns |
| --- | --- |
| A trip in place, in long runs | 1.1 |
| In random runs of 128 doubles, without and with prefetches | 2.0, 1.15 |
| A unit of weight from L2, and from L1 | 0.185, 0.07 |
| A pass of large blocks, as it was | 3.3, and 0.3 for a unit of weight |

Copies cannot come near that. A block takes twice its size in the cache, and its eight lanes cost three qubits of the tile.

## Why blocks stay

We wanted one kernel. But a window holds about 4 pairs of 8 if its gate flips one of the five lowest bits, and 3 if it flips two. A unit of weight then costs 0.45 to 0.75 ns.
So blocks win where a pass is heavy, and stored plans need them for their bits anyway. Both sweeps, in ns on 4 threads of the Xeon:

| Circuit | Blocks | Strips | Each run of gates by price (chosen) |
| --- | --- | --- | --- |
| `uccsd-mp2-28` | 1,231 | 399 | 363 |
| `uccsd-30` | 263 | 218 | 170 |
| `uccsd-28` | 272 | 237 | 205 |
| `uccsd-32-cr2` | 514 | 436 | 440 |
| `uccsd-mp2-24` | 1,413 | 1,138 | 969 |
| `uccsd-24` | 383 | 421 | 402 |

## Keeping memory busy

The forward sweep must read each strip for the checksum before it changes it. Our first kernel did that for the whole tile, and took 1.4 times as long as the prototype, since
memory idled while it rotated. A loop in C with 11 gates a tile gave these ns, for tiles of 400 and of 800 KiB:

| Way | 400 KiB | 800 KiB |
| --- | --- | --- |
| No prefetch | 1.81 | 1.61 |
| Load the tile first, 8 strips side by side | 2.17 | 1.84 |
| Each window prefetches a line of the next tile, strip after strip | 2.03 | 1.89 |
| Likewise, 8 strips side by side | 1.69 | 1.53 |
| Likewise, every other line only, in a later run | 1.80 | 1.46 |
| Each window prefetches its place in the next batch | 1.75 | 1.44 |
| The tile is in the cache already | 0.89 | 0.81 |

One stream gave no overlap at all. The prototype's way needs full batches and misses lines that the checksum reads. So we list the strips in the order of their first use,
append those of the next tile, and prefetch 8 side by side. Each is added to the checksum just before its first gate, and strips that no gate touches are never read.
On 400 gates of `uccsd-mp2-30` the kernel took 132 ns without prefetches, 117 if they ran half a tile ahead, and 104 with a whole tile.

## Each other change by itself

| Change | Effect on both sweeps | Verdict |
| --- | --- | --- |
| Every other window first, since a load waits for an overlapping masked store | 1.05 for `uccsd-mp2-28`. In C, 1.8 for a batch of one pair of strips | Kept |
| Reorder the inner axes where the model says that it pays | 1.07 | Kept |
| Reorder them in every pass | 0.90 | |
| 10, 13 or 14 inner axes instead of 12, with equal tiles | 0.64, 0.97, 0.96 | |
| Tiles of 160 and 330 KiB instead of 650 | 0.80, 0.92 | |
| Tiles of 1,300 KiB | 0.78 to 0.93 | |
| Four rows outside each tile instead of two | 0.92 | We leave three |
| Prefetch five lines ahead into L1 | 1.00 to 1.01 | Dropped |
| Batches of 3 pairs of strips instead of 6 | 0.98 to 1.02 | Dropped |
| No checksum | 1.12 | Energies alone need it |
| A beam of 5 paths instead of 1, and of 16 | 4% fewer trips, and no more | Kept at up to 8 |

The search is the full vector's, with the inner axes left out. Gates of `uccsd-mp2-30` are planned in 0.6 s instead of 2.8, and bound in 0.1 s instead of 1.

Windows would take up to 16 KiB for each gate and sweep, or 900 MB for 28,000 gates on several ranks, all to be hashed in each step. So threads list them anew in each call.

## AVX2

AVX2 has no permutation of 8 doubles. [Our first version](strips/by_halves.py) made one of four `vpermps` and two blends, and stored with masks. It gave the same bits.
But we expected both to be slow on AMD's older cores, and we never timed it there. Whole stores after a blend would race with other threads at a strip's ends.

So without AVX-512 full windows go as vectors, and the other pairs one by one. That also serves processors that are not x86. Each lane has its own chain of sums, in the order of
the windows, so a scalar loop can follow it. Compiled for AVX2 on the Xeon, strips gained 3.3 for `uccsd-mp2-28` and 1.47 for `uccsd-30`, against 3.6 and 1.44 with AVX-512.

## On 32 threads

These are from an idle EPYC with 32 vCPUs, AVX2 alone and 512 KiB of L2. Each is the median of two to five rounds of both sweeps, in turn, with equal gradients.

| Circuit | Blocks, ns | By price | Gain | Strips alone |
| --- | --- | --- | --- | --- |
| `uccsd-32` | 745 | 421 | 1.77 | |
| `uccsd-30` | 753 | 431 | 1.75 | 517 |
| `uccsd-28` | 675 | 508 | 1.33 | |
| `uccsd-26` | 1,025 | 982 | 1.04 | |
| `uccsd-24` | 1,592 | 2,116 | 0.75 | |
| `uccsd-pennylane-30` | 1,446 | 680 | 2.13 | 741 |
| `uccsd-nature-30` | 1,212 | 676 | 1.79 | 676 |
| `uccsd-mp2-30` | 4,358 | 1,200 | 3.6 | |
| `uccsd-mp2-24` | 6,319 | 2,406 | 2.6 | |
| `excite-28` | 3,713 | 2,619 | 1.42 | |
| `uccsd-38-water` | 340 | 167 | 2.0 | 254 |
| `uccsd-32-cr2` | 1,129 | 945 | 1.19 | 854 |
| `fabric-28` | 1,171 | the same plan | | 1,567 |
| `hva-28` | 1,452 | the same plan | | 2,722 |

Two prices were wrong. Strips now count 1.6 times in a shard of under 2^21 doubles, which returns `uccsd-24` to blocks. And labelled blocks count 1.5 times, which gives
Cr2's doubles to strips. We did not time that plan.

A trip takes 4.6 ns there, so the 63 trips and shuffles of `uccsd-32` make 290 of its 421. We therefore expected larger tiles to win, but twice the size gave 0.81 to 1.03.
With 11 inner axes `uccsd` gained 1.07 and `uccsd-mp2-30` 0.86. Prefetches gained only 1.0 to 1.06, and the checksum cost up to 30% of a forward sweep.

The prices predict the gains well: 1.6 for `uccsd-30` and 3.6 for `uccsd-mp2-30`. They leave out sorting and restoring.

## Where it ends

Committed steps through the command line, with the new H psi, against release 0.3.0 on 4 threads of the crowded Xeon: `uccsd-mp2-30` gained 2.7 and `lucj-30` 1.8, in one pair of runs each.
`uccsd-pennylane-30` gained 1.66 and 1.87, under our aim of 2.0. Its forward sweep gained only 1.0 and 1.2 there, against 1.5 when timed alone. See [the profile](strip-profile.md).

On one thread of the Xeon a trip of `uccsd-mp2-28` costs about 1.3 ns in the adjoint and 1.9 forwards, against the bound of 1.1.

- The singles are now 40% of the sweeps of `uccsd-30`. They rotate from L2. Groups of gates that stay in L1 would save about 9% of those sweeps, by our count. Not built.
- Each change between strips and blocks takes a shuffle, which is 3 of 55 trips. Passes could prepare each other's order. Not built.
- The inner axes are always in the tile, so a plan for one rank can be cut only by its rows: into 4 or 8 shards, where it was 16.
