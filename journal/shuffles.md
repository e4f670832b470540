# Permuting local bits in one trip

## Problem

A pass may need certain axes at the lowest bits, the vector lanes included. The Hamiltonian of
`ladder-30` on 256 ranks asked for 40 such shuffles of a vector in one step, so each must cost about
one trip through memory, in place, for any permutation.

## Options

- Gathering each output vector with 8 scalar loads handles anything, but fetches 8 lines for one.
- Two-source permutes with indices chosen at run time cannot be written in portable LLVM IR.
- Constant shuffles need a kernel for each way that the lanes can move.
- Two full 8 x 8 transpositions need only one. The first, on the way into scratch, puts three
  bystander bits in the lanes. The second, on the way out, brings in the wanted ones. Every other bit
  then moves by addressing alone.

We built only the last. It costs 6 register shuffles for each vector, and has no special cases.

A tile must be made of whole cycles of the permutation. Bits outside it are permuted by moving tiles
along their own cycles, with two tiles of scratch. If the cycles through the lowest six bits are too
long for a tile, the permutation is split into two rounds of exchanges, as any permutation can be.

## Tuning

2 GiB, 32 threads, best of 5 on a busy machine, in ms. A plain trip took 20.

| Tile | Stores | 3 axes | 4 axes (worst of 3) | 6 axes | 8 axes |
| --- | --- | --- | --- | --- | --- |
| 2^13 | ordinary | 31 | 38 | 61 | 51 |
| 2^15 | ordinary | 26 | 28 | 39 | 44 |
| 2^15 | ordinary, prefetched | 28 | 28 | 36 | 43 |
| 2^13 | past the cache | 32 | 33 | 43 | 39 |
| 2^15 | past the cache | 27 | 28 | 31 | 35 |

We had expected a small tile to win, and its lines to be in the cache still when written back. Rows at
large power-of-two strides probably share a few cache sets, and evict each other first. The choice is
2^15, past the cache for 32 MiB or more. Prefetching 16 groups ahead instead of 6 changed little.
