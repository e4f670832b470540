# A sector's sweeps, planned by their bytes

## Problem

Between machines most of a step was exchange, and the two sweeps often sent two thirds of the bytes. The planner counted remaps. It could not see that
an early state is nearly all zeros, that half of a UCCSD state is zero until its singles, or that a double excitation changes only 14% of a sector.

Volumes are in vectors for both sweeps together: all ranks' bytes / the busiest link's. They are counted at 38 qubits on 16 ranks, without
swaps of spin ([code](sector-sweeps/counts.py)). `adapt` has 28 qubits.

## Each change by itself

| Circuit, global rows + columns | Before | Drops alone | Drops and the new search | Direct exchanges alone | All |
| --- | --- | --- | --- | --- | --- |
| `uccsd`, 4 + 0 | 16.4 / 18.5 | 10.9 / 12.3 | 8.4 / 9.5 | 14.6 / 16.7 | 8.0 / 9.1 |
| `uccsd-nature`, 4 + 0 | 13.3 / 15.2 | 9.4 / 12.5 | 6.7 / 7.9 | 10.7 / 12.2 | 5.8 / 6.7 |
| `uccsd-pennylane`, 2 + 2 | 14.6 / 16.4 | 6.4 / 7.2 | 6.1 / 6.8 | 11.6 / 13.0 | 5.8 / 6.6 |
| `uccsd-mp2`, 2 + 2 | 57.1 / 63.9 | 25.1 / 28.6 | 23.2 / 26.3 | 31.3 / 45.2 | 15.9 / 21.9 |
| `fabric`, 2 + 2 | 14.2 / 15.9 | 11.4 / 12.8 | 11.4 / 12.8 | 14.2 / 15.9 | 11.4 / 12.8 |
| `hva`, 2 + 2 | 42.7 / 47.7 | 39.9 / 44.9 | 39.9 / 45.0 | 42.7 / 47.7 | 39.9 / 45.0 |
| `excite`, 2 + 2 | 113.3 / 126.7 | 106.6 / 122.7 | 105.9 / 119.0 | 92.6 / 108.3 | 92.3 / 105.1 |
| `adapt`, 2 + 2 | 54.9 / 61.5 | 52.2 / 59.6 | 52.4 / 59.8 | 54.9 / 61.5 | 52.4 / 59.8 |

"Before" counts every amplitude. The exchange already left out the forward sweep's zeros, so a part of what drops gain here is only a truer count.
The forecast processor time of the sweeps changed by between -9% and +1%, and tile passes by at most 4%.

On 8 ranks over TCP at 28 qubits, whole steps sent within 1.4% of the count for five of six families. `uccsd-pennylane` sent 6% less. Its adjoint sweep and H psi
were within 0.2%. Its forward sweep sent about half of the count, since the state has zeros that no parity describes.

## Zeros, and not a new exchange

We could have given every kind of exchange a list of blocks to leave out. But the parity of the excitation level is a fine pattern over rows and columns,
and the transports already squeeze out zeros. So the adjoint sweep only makes the zeros, in a pass of its own, which serves both storages. It costs a trip
through memory, one to six times a step, and the chunks keep a flag for each double. The sender's sample, which chose a sparse chunk at up to 40 non-zeros of 64,
was too strict for a state that is half zero: an adjoint sweep sent 5% more than counted.

## The search

It is best-first by price over a graph of dependencies, with hill climbs for each stage. The figure below is one sweep's bytes over
those of a slower prototype search, as a geometric mean of nine cases of UCCSD and LUCJ. Each row was run once.

| Variant | Ratio |
| --- | --- |
| Climbs from random axes and from those needed last, beam 12 | 1.045 |
| Plans sorted in steps of 0.1 vectors instead of 0.25 | 1.022 |
| Climbs that may use only 60% of the axes | 1.032 |
| Beam 30 | 1.045 |
| Steps of 0.125, and only the furthest plan for each set of global axes | 1.065 |
| Steps of 0.125, and starts from a beam search for idle axes, most of them without a free climb | 1.003 |
| And gates that cannot cross weigh a 64th | 0.967 |
| And 60 starts with beam 16 (chosen) | 0.953 |

We guessed that the beam was too narrow. It was full of copies of one optimum, and more distinct starts helped where width did not. The largest gain
came last. With only rows global, the search had rewarded gates on the columns, which never wait for a remap, and had broken its cones to run them.

A direct exchange is priced at the mean of all bytes and the busiest link's. For `uccsd-mp2` on 31 and 64 ranks, that link carries 42.3 and 46.0 vectors in a
whole step, above our aims of 39 and 43. Pricing by the link alone gave 41.8 and 44.4, for 3 to 4% more bytes in all, and we left the price as it was.

A search takes 1 to 5 s at 38 qubits. Stored ADAPT-VQE runs are planned again in each round, which we had overlooked until their recorded bits changed. They keep the old search.

## The direct pass

A tile's derivative is a sum of doubles in a fixed order. A direct pass has no tile, and its rows are cut differently on each placement. So each
amplitude adds its own term to the exact sum. We expected that to be negligible beside the wire. But on one machine there is no wire, and the first kernel
took as long for one gate as a whole tile pass.

| One direct pass, in tile passes (`uccsd-mp2-28`, one thread) | Forward | Adjoint |
| --- | --- | --- |
| Plain loops, one exact addition for each term | 0.83 | 1.10 |
| Each read prefetches its place in the next row, and terms are split into digits eight at a time | 0.43 | 0.40 |

In a loop by itself, packing and rotating took 3.2 to 5.7 ns an amplitude. Prefetching 128 columns ahead gave 2.2 to 4.7, and prefetching the next row 1.3 to 3.2.
Rounds small enough for the cache helped only the rotation. The split into digits gives the same sum to the last bit.

Rotations whose axes Z rotations have turned cannot go directly. Chains and lattices, which have them, gained nothing from direct exchanges in the prototype's counts.

## Overlap

Rounds hide packing behind the wire, but that is little work. To hide the wire behind tile passes we considered three ways.

| Way | Verdict |
| --- | --- |
| Run neighbouring passes inside the rounds | Not built: both sides would need the same slice bits, which leaves about one pass on each |
| Pack a whole piece, and rotate it when it is awaited | Not built: queued pieces need up to a quarter of a vector |
| The pipeline of remaps, with pieces on a second team of threads | Chosen. Buffers stay at two rounds, and several direct passes go as one exchange |

We timed committed steps of `uccsd-mp2-28` once, on 4 namespaces with 2 cores each and links of 6 Gbit/s (`benchmarks.limited_links`, 3 steps each).

| | Step, s | Busiest link, s | Processor, s | GB sent |
| --- | --- | --- | --- | --- |
| Release 0.2.0 | 11.1 | 3.25 | 4.52 | 9.69 |
| Direct exchanges in one piece | 12.6 | 1.44 | 4.22 | 4.23 |
| Overlapped | 12.0 | 1.44 | 4.21 | 4.23 |

The bytes fell by 56%, but the step did not get shorter. The machine was heavily overloaded, and every step took far longer than its wire and processor times together.
Each direct exchange is one more wait for a peer, which may cost much when cores are taken away. We have not shown that this is the cause.
So neither the gain of overlap nor that of direct exchanges on a quick link is established. Both need an idle machine.
