# Swapping which spin is global

## Problem

With global bits on the rows alone, H is cheap. But an orbital rotation of the row spin mixes all its qubits, and took two remaps, or three with six
global bits. LUCJ is little else: at 38 qubits its forward sweep sent 5.8 vectors on 31 ranks, and 8.5 on 64. The same rotation of the column spin sends
nothing. Between rotations lie only diagonal gates. So if the spins could take turns at being global, each rotation of both would need one exchange.

## Options

The choice was made on paper, and only the last row was built.

| Option | Verdict |
| --- | --- |
| Keep the orientation, and change the split from 5 + 0 to 0 + 5 | Every shard changes its shape, so blocks of h by w arrive where w by h have left. Formats and owners would change within a step, under every reader |
| Borrow panels for the row spin's gates, as H does | Out and back is two exchanges, which is what remaps cost |
| A pass that applies SWAP to all pairs of qubits, with later gates renamed | Layouts would not change. But a phased rotation puts its phase on its lowest qubit, which renaming can change, and a saved state would need a frame beside its layout |
| Transpose the matrix, and record that in the layout | Chosen. Formats, owners and kernels stay, and digests and manifests already follow the layout |

The orientation is part of the plan, and not of the placement. Tiles have other limits for rows than for columns, and a derivative adds up
a block row by row. So one rank that resumes such a plan transposes its matrix too. A plan made for one rank has no swap.

It needs one square matrix. Counts of k and n - k would also give one, after a particle-hole transformation of one spin. That was not built, so
open shells keep the plans that they had. A stored irrep would simply not count as square.

## Moving it

A remap exchanges blocks of equal shapes. Here a block and its partner are each other's transposition, and may hold 3,000 by 3,000 amplitudes. We
expected to need buffers, with a transposing copy on the way in. Instead the matrix is cut into patches of ten bits a side, at most 252 by 252.
A patch fits a core's cache, so it can be transposed within its own words. After that the move is an ordinary exchange of submatrices, and
direct swaps, rings, TCP, sparse chunks and fault points all serve it. One kernel had to learn something: the two sides of a direct swap now
have runs of different lengths.

Transposing the patches takes 1.4 to 2.2 ns a double on one core, where a shuffle of the columns takes 0.9 to 1.4. Up to two such shuffles
surround a swap. One puts the coming global qubits highest, and the other puts the next tile's qubits lowest.

## Gain

Counted at 38 qubits, with seconds forecast for 25 Gbit/s and 16 cores ([spin-swap/counts.py](spin-swap/counts.py)). Both columns have the closed tour of H, direct
exchanges, dropped parts and overlap. A split is global rows + columns.

| Workload, ranks | Without: split, forward, step's vectors, seconds | With |
| --- | --- | --- |
| `lucj`, 16 | 4 + 0, 3.8, 18.0, 102 | 4 + 0, 1.9, 11.3, 84 |
| `lucj`, 31 | 5 + 0, 3.9, 18.5, 54 | 5 + 0, 1.9, 11.6, 45 |
| `lucj`, 64 | 6 + 0, 5.8, 24.2, 33 | 6 + 0, 2.0, 11.8, 23 |
| `uccsd`, 16 | 4 + 0, 2.7, 14.6, 43 | 4 + 0, 2.0, 11.6, 38 |
| `uccsd`, 31 | 5 + 0, 3.7, 17.8, 26 | 5 + 0, 2.2, 12.5, 22 |
| `uccsd`, 64 | 3 + 3, 2.5, 16.4, 14 | 6 + 0, 3.0, 14.8, 13 |
| `uccsd-pennylane`, 31 | 3 + 3, 2.4, 16.2, 29 | 5 + 0, 3.2, 15.4, 29 |
| `uccsd-mp2`, 31 | 5 + 0, 8.9, 33.7, 59 | 5 + 0, 8.7, 32.0, 59 |
| `excite`, 31 | 3 + 2, 36.8, 119, 154 | 5 + 0, 40.2, 128, 147 |
| `uccsd-nature`, `fabric`, `hva`, 31 | | The same plans |

`lucj` has three rotations and three swaps. The first swap is free, since one spin is then still a single string. On 31 ranks it computes for 41 s and
sends for 21, so the processor is now its floor.

We had guessed that `hva` and `fabric` would gain, and `uccsd` not. It is the other way round. The first two couple the spins in every layer, while
`uccsd` has long runs that leave a few orbitals of one spin alone, and now has both spins to find them in. `excite` sends more in all, but less on its busiest link.

Two further changes came with it.

- **Gates on the rows wait for the swap.** The search runs every gate as early as it can, so tiles before a swap took up nearly all local rows, and could
  not be sliced. After the swap those gates are local anyway. Putting them off changes no byte, and takes `lucj` from 89, 46 and 24 s to the 84, 45 and 23 above.
- **The forward sweep ends on H's first stop** if its last stage can, as one that touches only columns always can. That saves the leg that psi took alone, which is
  one vector of the gains above. The adjoint still starts where H ends.

Measured, for `lucj-28` on 8 network namespaces of one core each, with links of 1 Gbit/s (`benchmarks.limited_links`, one run of two steps each, on a
busy machine). All three energies had the same digits.

| | Vectors sent | Wire, s | Processor, s | Step, s |
| --- | --- | --- | --- | --- |
| The release, d89085f | 21.1 | 4.2 | 2.3 | 6.8 |
| Without swaps | 17.3 | 3.5 | 2.6 | 5.3 |
| With swaps | 10.7 | 2.1 | 2.0 | 3.6 |

The counts had been 17.5 and 10.7. Our first run showed no gain at all, because it read the molecule with interleaved spins while the circuit has them
blocked. That is another problem, in which only the total count is stored, and the sector is not square.

## Cost

Between ranks of one machine bytes are cheap, and a swap's three or four trips through memory are not. `lucj-30` on 8 ranks of a busy machine, in core-nanoseconds
for each double of both sweeps ([spin-swap/sweeps.py](spin-swap/sweeps.py)):

| | Passes | Shuffles | Exchanges | All |
| --- | --- | --- | --- | --- |
| Remaps | 264 | 2 | 12 | 277 |
| Swaps | 238 | 33 | 43 | 314 |

At 38 qubits a whole step is forecast at about 1,000, so those 37 would be 4% of it. A plan does not know where it will run, and we accepted this.
Most of it is the shuffles, and a stage that may have any global rows could go without one of its two. Smaller blocks for the passes did not help (242).

The search runs twice, with and without swaps, which adds up to 15 s of planning at 38 qubits on a busy machine. With one spin global it can ignore the
gates on the other, and is then 5 to 10% better than the joint search where swaps are of no use.

## For H

In the transposed matrix the row spin's own terms need no panels. But that is a fourth stop of the tour, where both vectors travel, and it sends the two
vectors that the panels do. It was not built.
