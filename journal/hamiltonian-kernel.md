# The molecular kernel

**Problem.** H psi is the largest part of a step. At 24 qubits it needs 1,526 multiply-adds an
amplitude, and 10,388 at 38. A C prototype showed the method (two sides, sector blocks, signs applied
at the gather). It took 0.22 s on 8 cores at 24 qubits, 28% of their peak, and knew only interleaved
spins. The product needs that speed or better in Python, with the same bits on AVX2.

All times below are from a Zen 5 machine that other jobs kept busy, as the least of several runs.
Two runs a minute apart could differ by 30%, so only figures from one sitting are compared.

## What stays in registers

The prototype keeps targets in registers and a whole block of results in the second-level cache.
The transposed form keeps sources in registers, and loads and stores one target for each column.
[register_forms.cpp](hamiltonian-kernel/register_forms.cpp) times both alone, in G FMA/s on a core
whose peak is 57, on the middle sector of sides of the given sizes:

| In registers | 8 x 8 | 9 x 9 | 4 x 8 | 3 x 7 |
| --- | --- | --- | --- | --- |
| 14 sources of 2 vectors, two targets at a time | 54 | 53 | 42 | 26 |
| The same, one target at a time | 54 | 52 | 42 | 27 |
| The same, prefetching the next sources | 54 | 52 | 41 | 26 |
| 6 sources of 4 vectors | 54 | 53 | 53 | 33 |
| 14 targets of 2 vectors | 51 | 50 | 45 | 31 |
| 6 targets of 4 vectors | 49 | 49 | 50 | 41 |

We chose sources. The large buffer is then only read, the energy needs no second copy of psi, and a
block of zeros shows before any work. Rows of four vectors would need a fifth lane axis and blocks of
twice the size. We expected the chains of dependent multiply-adds to hurt, and they do not. What hurts
is the stores, about four cycles a target however few sources there are. So the product with only one
source (side A does not move) has its own loop, with the target in registers.

AVX2 holds five sources of one vector. A target gets its terms in the same order, so the bits agree.
On the same core it takes 1.55 times as long as AVX-512.

## What the rest of the time is

The inner loop is near its peak, but is only about half of the time at 24 qubits. Gather and scatter
take 12 to 24%, more with more threads, hops 8 to 11% and shuffles 9%.

| Change | Effect |
| --- | --- |
| Terms of one or two Z as hops that move nothing | one pass fewer, which was 4.5% |
| Hops on side B wherever a tile allows, and in pairs | that loop from 8.6% to 6.4% |
| Prefetch the next job's block during this one ([next_block.py](hamiltonian-kernel/next_block.py)) | 222 ms against 210 on 8 cores, and 203 against 200 with sides of 8 and 12. Dropped |
| Share out large blocks by the thread count, not in 64 parts | 46 to 31 ms in a sector, since each part gathers the whole block |

## Tile sizes

Milliseconds for the passes that move one electron of each spin:

| Qubits, threads | Sides and times |
| --- | --- |
| 16, 1 | 4x8 1.2, 6x6 2.0, 5x5 3.2, 4x4 7.5 |
| 20, 1 | 6x10 25, 7x7 38 |
| 24, 1 | 8x8 745, 6x12 781, 4x12 1,009, 6x8 1,046, 7x7 1,450 |
| 24, 32 | 8x8 70, 8x12 66 |
| 28, 32 | 10x10 1,596, 7x10 1,795 |

Fewer passes beat blocks that fit the cache: a pass costs about 55 cycles a row and 600 a line, before
any arithmetic. `electron_costs.py` is fitted to these. For passes within one spin, the best side A is
empty at 8 modes (0.27 ms against 0.49 with three), and two fifths of the modes above that (at 12
modes: 507, 391, 336, 308 and 297 ms with 0, 2, 3, 4 and 5).

## Not built

With real integrals a move and its reverse have the same weight, so `W(x_a + x_a')` could serve both
directions with half the multiplications. But each product then has one source, which the loads bound at
1.1 to 1.5 cycles, and forming and spreading the sums adds about 0.75. That is the 2.2 that both directions
cost now.

## Against the prototype

On 32 threads of a machine that was never quite idle, 24 qubits took 93 to 136 ms within one minute, and the
prototype 107 ms just after. Three variants of the prefetching lay within that noise. Passes within one spin are
the weak part, 21 ms against the prototype's 15: they have few sources, where targets in registers do better, and
their short lines pay for copying weights that the prototype stores ready-made. Shuffles take 19 ms, and cannot be
fewer than three, since some excitation touches any three sets of lanes.
