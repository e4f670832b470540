# The design that we started from

Before any product code, throwaway prototypes (partly C) measured what the hardware allows: one
process on a shared 32-vCPU Zen 5 machine, 170 GB/s, 850 G FMA/s, good to about 20%. This file
keeps the decisions that came from them. Later files record where we departed from them.

## The unit of work is a committed step

A 38-qubit run is 20,000 steps in two weeks, so 60 s a step, with a rank dying every few hours.
What counts is committed steps an hour, failures included.

## The Hamiltonian, not the circuit, is the problem

A 38-qubit molecule has 189,526 Pauli terms in 37,336 flip masks. One trip through an 8 GiB shard
for each mask is about an hour a step at 100 GB/s. So many masks must be served from each tile.

| Way to apply H | Result |
| --- | --- |
| Tile as a sum of products A x B, blocked by electron counts | 0.087 s at 24 qubits, 1.9 s at 28; 60% of the FMA peak |
| Sparse matrix times a dense block | 2 to 3 times slower |
| Tiles small enough for L2 | slower than large ones |
| General Pauli sum, one mask at a time | 31 times slower |

Across ranks, 195 pairwise exchanges would serve all masks. Seven covering layouts do it for 11.6
shard volumes.

## Remaps are batched and searched

Forward remaps at 38 qubits on 512 ranks:

| | ladder | scramble | excite | qft | random | volume |
| --- | --- | --- | --- | --- | --- | --- |
| An exchange for each gate on a global qubit | 736 | 588 | 740 | 18 | 180 | 483 |
| Batched, gates in order | 96 | 48 | 78 | 2 | 26 | 10 |
| Batched, searched with commutation | 4 | 21 | 65 | 1 | 3 | 3 |

Plain sockets moved 350 MiB/s a node among 8 test machines with 7 peers in flight, and 60 with one.
Among 64 they moved 175 with 4 in flight, and 55 with 16 or 63. So the number must adapt.

## Python, with an explicit vector type

A Numba kernel written with an 8-lane vector type reached 47 to 52 G FMA/s on a core whose peak is
56, with the same bits on AVX2. That removed the case for C. Compiling each circuit to its own code
gained 5 to 13% for 4.5 s, so kernels are table-driven. L1 blocking and non-temporal stores gained
nothing.

## Store parameters, not amplitudes

Storing the state at every step would be 88 PB a run. Parameters and optimizer state are 29 kB, and
the amplitudes follow from them. So a step commits those, with a digest of every shard, and a
failure costs half a step on average.

## No MPI, no leases

One dead rank ends an MPI job. Locks and leases do not stop a paused process that wakes up. Safety
comes from one numbered log in which an entry can be created only if its number is free.
