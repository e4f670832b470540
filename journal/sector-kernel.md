# A scalar kernel for conserved electron numbers

This kernel was removed in commit `a768a38`, when [sector storage](sector-storage.md) took its place.

## Problem

`excite-24` is 1,200 excitations on random qubits. Only 853,776 of its 16.8 million amplitudes are
not zero, and a tile holds only about 12 of its gates. With dense tiles it took 99 + 117 passes and
1.3 s on 32 threads, more than `scramble-24`.

## Options

| Option | Result |
| --- | --- |
| Dense tiles, visiting only the vectors that a gate changes (still used without charges) | 1.3 s |
| The same, skipping cache lines that are zero | Not built. A quarter of the lines hold something, so about 0.2 s at best |
| Matrices of the sector in scratch, read from the dense state in each pass | Not built. The same lines move: about 0.15 s |
| The same, with the state packed between passes (chosen) | 0.12 s; 0.73 s on one thread |

All on a busy machine. A packed copy of the sector would have been simpler, but the memory promise
leaves no room for it. Packing each run of 2^10 places to a short stretch of itself needs no memory
and no order between threads. It is undone in the last pass of a kernel call, so remaps, saves and
the Hamiltonian never see it.

We expected to need vectors. But a double excitation changes a seventh of the sector, and scalar
loops over lists of row pairs and column pairs do the whole forward sweep's arithmetic in 0.09 s on
one core. The copies cost twice that. They were 6 ns an amplitude until whole runs were listed and
prefetched ahead, and are 2 ns now.

## Complex states

With the imaginary axis as one more column bit, on one thread, and then with real and imaginary
parts in one register:

| Forward + adjoint | Before | After | Dense tiles |
| --- | --- | --- | --- |
| LUCJ, 24 qubits, 2,800 turns | 1.40 s | 0.74 s | |
| Heisenberg, 24 qubits, one charge | 2.95 s | 1.68 s | 2.22 s |

So at a density of 16% the two kernels are close, and the planner compares rough costs.

## What it breaks

H psi may have parts outside the sector. They cannot reach a gradient, and packing overwrites some.
The check that the adjoint keeps lam's length then failed on random Hamiltonians. Rather than drop
the check, the kernel adds up the squares of what it overwrites.

## Left over

Turns that act on rows alone could use whole vectors, which would speed up half of LUCJ's turns.
Scaling is poor: 8 threads are 5 times as fast as one, since every pass moves the whole sector
between cores, and there are only 32 tiles at 24 qubits.
