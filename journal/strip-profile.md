# Where a step with strips spends its time

[Strips](strips.md) has the terms. All times are processor seconds on the shared Xeon, whose load was 60 to 175 on 32 vCPUs. Equal code differed by up to 3% in the median of 20 passes.

## Problem

Whole steps of `uccsd-pennylane-30` gained 1.66 to 1.87 over release 0.3.0 by the wall clock, and the forward sweep only 1.0 to 1.2. So we timed each action of a rank's step, on 4 threads.

| Part | 0.3.0 | With strips | Gain |
| --- | --- | --- | --- |
| Forward | 8.6 | 5.9: strips 4.75, singles 1.11, a shuffle 0.06 | 1.45 |
| H psi | 16.0 | 6.5 | 2.5 |
| Adjoint | 18.0 | 8.9: strips 6.67, singles 2.00, shuffles 0.24 | 2.0 |
| Clearing, digest and moments | 0.24 | 0.28 | |
| Step | 42.8 | 22.1 | 1.94 |

So in processor time the forward sweep gains about as much within a step as alone. Our 4 threads got only about 2 cores, which probably explains the wall clock's figures.
It gains less than the adjoint because of the checksum. Samples of instructions gave that 30% of a forward pass, rotations 43% and permutations 10%. Most of the checksum's samples were waits for loads.

## Each attempt by itself

Kernels took turns on each of 20 passes, on one thread, and these are the medians.

| Change | Forward | Adjoint | Verdict |
| --- | --- | --- | --- |
| The checksum loads whole cache lines (10 passes) | 1.03 | | Kept |
| It also prefetches the next range into L1, in three runs | 1.17, 1.08, 1.08 | | Kept |

The rest are relative to that kernel.

| Change | Forward | Adjoint |
| --- | --- | --- |
| The checksum prefetches the next tile, and rotations do not | 0.96 to 0.99, and once 1.08 in 10 passes | |
| Rotations prefetch at 3/4 and at half of their pace | | 1.03, 0.98 |
| They prefetch every other line | 0.97 | 0.81 to 0.92 |
| They also prefetch a window 1 to 3 ahead into L1 | 1.00 to 1.02 | 1.02 to 1.04 |
| Permutations prefetch into L1 | 0.98 | 0.98 |
| Tiles of half and of twice the size: 70 and 43 passes instead of 57 (whole sweeps) | 1.02, 0.99 | |
| Reordering priced at 0.5 instead of 0.27: 7 reorderings instead of 16 (whole sweeps) | 1.01 | |

None of those stands out from the noise as a gain, so none is kept. None was timed with AVX2.

## Near the thresholds

Both releases ran at the same time, with one thread a rank. Each figure is the gain of the best of 2 to 20 steps, and energies agreed to 1e-11.

| Circuits | Gain |
| --- | --- |
| Without strips: `uccsd-22`, `uccsd-24-cr2` | 0.96 to 0.99, and once 0.89 in 5 steps |
| Without strips: `uccsd-28-cr2`, `uccsd-28-n2`, four runs each | 0.93 to 1.08, with medians 1.00 and 0.98 |
| Without strips, at 24 qubits: `uccsd`, `-pennylane`, `-nature`, `excite`, `kupccgsd` | 1.33, 1.26, 1.05, 1.09, 1.26 |
| `uccsd-26`, `kupccgsd-26`, `uccsd-28-water` | 2.1, 1.46, 1.94 |
| `excite-28-cr2`, `uccsd-30-n2` | 2.4, 1.06 |
| On 4 ranks: `uccsd-26`, `uccsd-pennylane-26`, `excite-26`, `uccsd-28-cr2`, `uccsd-30-cr2` | 1.30, 1.29, 1.03, 0.98, 0.96 |

We then [priced sorting and restoring](strips/priced_sorting.patch), at two permutations and a trip for each run with parities. That gave the 6 strip passes of `uccsd-pennylane-26` on 4 ranks
back to blocks, and 5 of the 41 of `uccsd-30-cr2`. Their sweeps gained 1.00 and 1.00 to 1.03, so the prices stay.
Blocks alone took 2.5 times as long as strips on that Cr2, which contradicts its 0.96 above. Both plans shared one process and its cache of shuffles, so we do not trust that figure.

## Where it ends

One first step of each release, at the same time on one thread each, gained 2.19 for `uccsd-32` and 1.89 for `uccsd-pennylane-30`. The latter's three phases alone gained 2.06.
Their forward sweeps gained 1.70 and 1.76. H psi is now 48% and 38% of those steps.
