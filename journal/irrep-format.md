# Storing one irrep: the format and its moves

## Problem

With D2h, seven eighths of a sector are exact zeros. Cr2 in 44 qubits takes 7.2 TiB for two vectors, and 0.9 TiB without them. But
everything that moves a sector rests on two facts: a shard's size does not depend on the layout, and the two blocks that a remap
exchanges have one shape. Leaving out the zeros breaks both, since the number of strings with a given label depends on which qubits are local.

## The format

| Option | Verdict |
| --- | --- |
| A block for each irrep, as in full-CI codes | On paper. Swapping two qubits of unequal labels resizes every block, so nothing could stay in place |
| Keep every row, hold only its columns of one label, and pad all rows to one width | Chosen. Whole rows have one length, so remaps of rows, dealing and files are as they were |

With all labels 0 this is the old format, through the same code. Stored runs keep their bits.

Three choices followed.

- **Rows that hold the same columns are a `Grid`**, with a list of starts instead of one offset. Digests, samples, marginals, drops and loading
  already went by grids, and needed nothing else. A state of one irrep has the digest of its plain sector, so the tests compare the two exactly.
- **Widths are stored in the manifest.** They began as a rule that a reader could apply. Global columns made them depend on the placement.
- **Padding is checked, and never repaired.** Our first shuffle wrote zeros there. Damage that a kernel had read could then have been wiped
  before any check saw it. A shuffle is now a true permutation, and `rank/padding.py` looks at the padding whenever the state is digested.

Where padding lies changes with every remap of rows. So a loaded state clears its vector first, and a pass that overwrites lam must write whole rows.

## Numbering strings

A string's number is the sum, over its ones, of the strings below that bit with the same ones and label so far. Tables with an entry for every subset
of 22 orbitals would take 16 MiB for each order of the columns, and a step has dozens. We kept a table for each byte, indexed by the ones and the label below it. That is
0.5 MB at order 8, and three lookups for a number. Kernels had four numberings, four inverses and five tables of binomials of their own. They now use `kernels/strings/`.

In NumPy, a loop over the bits took 0.8 s for 4 million strings. `searchsorted` took 0.7 s, and 0.08 s if they were sorted, as those of a CI matrix are. So looking up amplitudes kept it.

## Shuffles

Labelled passes reorder only their lowest columns as they write, so shuffles are more frequent than in a plain sector. One call now takes the rows of one
label at a time, so that their list of sources stays in the cache. The lists have 32-bit entries, and a kernel makes them. Core-nanoseconds a
double on 8 Zen 5 vCPUs, for a random permutation and the best of nine, where clearing the memory takes 0.6:

| Local rows, columns | Order | Release 0.2.0 | Now | First call now, ms |
| --- | --- | --- | --- | --- |
| 10, 10 | 1 | 5.9 | 4.8 | 0.7 |
| 15, 15 | 1 | 1.0 | 0.9 | 6 |
| 12, 19 | 1 | 2.3 | 1.0 | 14 |
| 17, 17 | 8 | | 0.9 | 16 |
| 15, 19 | 8 | | 0.8 | 15 |
| 12, 22 | 8 | | 1.0 | 24 |

So long rows of plain sectors gained too. A first version was 15 µs slower on small states, until it kept its table of rows between steps.
Shuffles also leave out the rows that the gates have not reached. That was not timed by itself.

## Are global columns worth it?

An earlier count said that 128 ranks send 52 vectors in a step of Cr2 in 44 qubits without global columns, and 37 with them. Direct exchanges, drops and closed tours have come since, so we
counted again ([irrep-format/counts.py](irrep-format/counts.py)). A split is global rows + columns, and `r` forbids spin swaps. The busiest link is in units of a mean rank's part.

| Workload, ranks | Split | Fullest rank | Forward remaps, spin swaps | Forward | H | Adjoint | All | Busiest link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-cr2-44`, 128 | 7+0r | 1.17 | 9, 0 | 2.9 | 7.0 | 5.9 | 15.7 | 19.0 |
| `uccsd-cr2-44`, 128 | 7+0 | 1.17 | 6, 2 | 2.5 | 7.0 | 5.1 | 14.6 | 17.9 |
| `uccsd-cr2-44`, 128 | 8+0r | 1.09 | 14, 0 | 3.8 | 8.7 | 7.7 | 20.2 | 22.9 |
| `uccsd-cr2-44`, 128 | 8+0 | 1.09 | 8, 3 | 2.8 | 7.9 | 5.6 | 16.4 | 18.2 |
| `uccsd-cr2-44`, 128 | 4+3 | 1.16 | 4, 0 | 1.6 | 7.0 | 3.3 | 11.9 | 13.8 |
| `uccsd-cr2-44`, 128 | 5+4 | 1.02 | 5, 0 | 2.1 | 8.9 | 4.3 | 15.3 | 15.9 |
| `uccsd-cr2-44`, 512 | 9+0r | 1.25 | 15, 0 | 4.5 | 10.7 | 9.1 | 24.4 | 31.7 |
| `uccsd-cr2-44`, 512 | 9+0 | 1.25 | 10, 3 | 3.3 | 9.4 | 6.6 | 19.2 | 24.4 |
| `uccsd-cr2-44`, 512 | 5+4 | 1.22 | 5, 0 | 2.1 | 8.9 | 4.3 | 15.4 | 19.1 |
| `uccsd-cr2-38`, 16 | 4+0r | 1.11 | 6, 0 | 2.8 | 6.6 | 5.7 | 15.2 | 16.9 |
| `uccsd-cr2-38`, 16 | 4+0 | 1.11 | 4, 1 | 2.4 | 6.6 | 4.8 | 13.7 | 15.3 |
| `uccsd-cr2-38`, 16 | 2+2 | 1.11 | 5, 0 | 2.1 | 8.5 | 4.2 | 14.7 | 16.4 |
| `uccsd-cr2-38`, 31 | 5+0r | 1.15 | 9, 0 | 4.0 | 6.8 | 7.9 | 18.7 | 21.7 |
| `uccsd-cr2-38`, 31 | 5+0 | 1.15 | 1, 4 | 2.5 | 6.8 | 4.9 | 14.2 | 16.2 |
| `uccsd-cr2-38`, 31 | 3+2 | 1.27 | 5, 0 | 2.6 | 6.8 | 5.3 | 14.8 | 19.5 |
| `uccsd-cr2-38`, 64 | 6+0r | 1.19 | 14, 0 | 5.3 | 6.9 | 10.6 | 22.7 | 27.4 |
| `uccsd-cr2-38`, 64 | 6+0 | 1.19 | 8, 4 | 4.1 | 6.9 | 8.3 | 19.4 | 23.0 |
| `uccsd-cr2-38`, 64 | 3+3 | 1.24 | 5, 0 | 2.7 | 6.9 | 5.3 | 14.9 | 18.5 |
| `uccsd-cr2-38`, 128 | 7+0r | 1.28 | 15, 0 | 6.5 | 8.6 | 13.0 | 28.1 | 36.2 |
| `uccsd-cr2-38`, 128 | 7+0 | 1.28 | 7, 6 | 5.7 | 8.6 | 11.5 | 25.8 | 32.9 |
| `uccsd-cr2-38`, 128 | 4+3 | 1.24 | 7, 0 | 3.0 | 8.9 | 6.0 | 17.9 | 22.3 |
| `excite-cr2-38`, 16 | 4+0r | 1.11 | 21, 0 | 32.8 | 6.6 | 65.8 | 105.2 | 123.8 |
| `excite-cr2-38`, 16 | 4+0 | 1.11 | 14, 6 | 31.2 | 6.6 | 62.6 | 100.4 | 117.4 |
| `excite-cr2-38`, 16 | 2+2 | 1.11 | 22, 0 | 28.5 | 6.6 | 57.2 | 92.3 | 106.6 |
| `excite-cr2-38`, 64 | 6+0r | 1.19 | 35, 0 | 49.2 | 6.9 | 98.6 | 154.7 | 199.5 |
| `excite-cr2-38`, 64 | 6+0 | 1.19 | 16, 17 | 45.5 | 6.9 | 91.0 | 143.5 | 180.8 |
| `excite-cr2-38`, 64 | 3+3 | 1.24 | 30, 0 | 40.2 | 6.9 | 80.6 | 127.7 | 161.2 |
| `adapt-cr2-38`, 16 | 4+0r | 1.11 | 65, 0 | 102.9 | 6.6 | 205.8 | 315.3 | 367.1 |
| `adapt-cr2-38`, 16 | 4+0 | 1.11 | 41, 23 | 94.9 | 6.6 | 189.9 | 291.5 | 339.6 |
| `adapt-cr2-38`, 16 | 2+2 | 1.11 | 64, 0 | 87.9 | 6.6 | 175.8 | 270.3 | 314.6 |
| `adapt-cr2-38`, 64 | 6+0r | 1.19 | 96, 0 | 149.5 | 6.9 | 299.1 | 455.5 | 588.8 |
| `adapt-cr2-38`, 64 | 6+0 | 1.19 | 47, 45 | 136.0 | 6.9 | 271.9 | 414.8 | 529.0 |
| `adapt-cr2-38`, 64 | 3+3 | 1.24 | 93, 0 | 121.5 | 6.9 | 242.9 | 371.3 | 469.2 |

Our first count was eight times too low. It used the plain sector, whose planner knows that seven eighths are zeros and leaves them off the wire.

Rows alone are far cheaper than we had feared: 15.7 vectors and not 52. Global columns still save a quarter at 44 qubits on 128 ranks, and a third at 38 qubits on 64 or 128. So they were built.
These counts take the tour of H that a plain sector would. At first the planner still chose 7 + 0 for the irrep: H's tour of four stops cut its blocks so badly that
the arithmetic nearly tripled, and the tour of nine sent 19.8 vectors. Once the stops are chosen to avoid the blocks it takes 4 + 3, with the 11.9 vectors above,
4.3% of padding, and 9.5 GiB a rank instead of 9.1. Its forecast at 25 Gbit/s falls from 45 s to 38, of which exchanging from 18 s to 10.

**The spin swap was not built.** Beside the better of the two other splits it saves 7% on 16 ranks and 4% on 31 for `uccsd`, and loses in every other row. Its patches would
also differ in shape from their mirror images. It was made for orbital rotations of a whole spin, and those do not keep a point group.

## Remapping columns

A row gives its partner the columns that have a 1 in the swapped bit, and gets those that had a 0. These are strings of the other bits with two different labels, so the two runs differ in length.

| Option | Memory | Verdict |
| --- | --- | --- |
| Bundles: one row of each label, whose runs fit each other in another order | Spare rows, to fill the last bundles | On paper. It works for one swapped column. If rows are swapped at the same time, the bundles must come from the rows that stay, and a matrix needs a second kind of padding |
| Pack rows into buffers, exchange those, and unpack | None but the buffers | On paper. Hops, pieces, direct swaps within a machine and the fault points all belong to remaps in place, and would each need a twin |
| Segments with room for any layout | 14% for Cr2 in 44 qubits with three global columns, and 107% in 38 | Too much |
| Segments with room for the layouts that the placement uses | About 4%, and 10% | Chosen |

A shuffle spreads each row so that the columns for each value of the highest bits start at a fixed place, and are padded to the longest of any label. A segment is then a submatrix like
any other, and the exchange needed no change at all. The shuffle after it closes the gaps, and was due anyway for the next tile. The one before it is extra, unless a column had to move up.

We had expected the worst case to be a few percent, as it is for the width itself. But a remap of three columns leaves six out of its segments. If those six hold every qubit of one parity,
half of the labels have no strings, and the others twice as many. Padding for one row of the largest matrix:

| Global columns | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Cr2 in 44 qubits: rows, in any layout | 0.7% | 1.2% | 1.8% | 3.1% |
| Segments, in any layout | 1.2% | 3.1% | 14% | 106% |
| Segments, in 12 random layouts (median) | 0.9% | 1.9% | 4.3% | 8.2% |
| Cr2 in 38 qubits: rows, in any layout | 1.6% | 3.6% | 5.4% | 11% |
| Segments, in any layout | 3.6% | 11% | 107% | 128% |
| Segments, in 12 random layouts (median) | 2.3% | 4.8% | 11% | 25% |
| Water in 38 qubits: rows, in any layout | 5.2% | 20% | 49% | 103% |

So rows are as wide as any layout needs, and the placement widens them further for the segments that it really makes. Costs count padded doubles, and a split of the rows alone is always among
the candidates, so a lopsided molecule keeps its columns local. Nothing steers the choice of global columns towards little padding. That would help with four or more.

Slices fix only row bits. Slices of columns would be runs that differ from label to label, in every kernel.
