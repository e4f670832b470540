# An independent attempt on losses, evolution, spectra and CASSCF

**Problem.** These features had been tested only by their authors. A model that wrote none of them used them for 35 minutes, and compared with PySCF, ffsim, Qiskit and dense matrices.

## Reference values

They come from full diagonalisation and from PySCF, and were written before the features. All 138 comparisons, of which some are repeats, held on one rank, and on five.

| Cases | Tolerance | Largest error on 1 rank | On 5 |
| --- | --- | --- | --- |
| Five losses with gradients, also through `open_run`; the metric; 20 natural steps | 1e-10 | 5.7e-13 | 7.5e-13 |
| Two quenches, Trotter steps, Krylov overlaps, imaginary time, the last time's entropy | 1e-9 | 1.8e-11 | 1.8e-11 |
| G of Hubbard 3x2, an impurity and water; Szz of a Heisenberg ring; three CASSCF energies | 1e-8 | 1.4e-11 | 1.4e-11 |
| The energies of two averaged CASSCFs | 1e-6 | 9.9e-9 | 9.9e-9 |
| Their forces, tPBE with and without a vector, density matrices up to the third, NEVPT2 | 1e-5 | 4.4e-6 | 4.4e-6 |

Not run were the two closed forms of 38 qubits, and the Hamiltonian matrices of Krylov's and the linear method, which no call gives.

## Other trials

| Trial | Result |
| --- | --- |
| 132 random problems of 4 to 8 qubits on 1 to 5 ranks: both spin orders, complex states, operators that break each symmetry. 75 had spectra, G, losses and the export, 57 had `start=` and reduced matrices, and all an evolution | No wrong value |
| 15 CASSCFs: radicals, Π and Δ states, an atom, zero weights. Forces against differences | Right to 1e-8, and forces to 3e-6 |
| 15 uses of `FciSolver("exact")`, and 9 of `nevpt2` | As PySCF, but for the two below |
| N2 on 20 qubits, exact and trained with a grid: G, an evolution and a training from it | Right to 2e-12 |
| A rank and then the client killed, once or twice, in SciPy's loop, an evolution, G with more steps, CASSCF and a training from a start | The twin's bits |
| A forked sweep with Ctrl-C, a killed caller and a killed child; Ctrl-C on a standing cluster | The twin's bits, and no process left |

## What it found

- [Derived states forgot their orbitals](bugs/derived-states-forgot-their-orbitals.md). Random problems showed only a refusal. The wrong values appeared when an evolved molecule was given to every reader.
- [The natural gradient spent every product](bugs/natural-gradient-spent-every-product.md). It showed only as uneven step times.
- [Imaginary time grows rounding](bugs/imaginary-time-grows-rounding.md).
- The command `evolve` needed a Hamiltonian's file, which a geometry's run does not have.

Two differences from PySCF were left. Under `fix_spin_(ss=2)` its own solver ended 3.7 hartree above ours for water, which is its triplet at Sz = 1. For Be (2,4) in its ¹P state NEVPT2 differs by 4.6e-6, and PySCF warns there that it mixes the two empty active orbitals with the virtual ones.
