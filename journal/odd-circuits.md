# Odd circuits: a budget for rounding, and a hunt for wrong answers

## Problem

Lowering took an angle within 1e-15 of a quarter turn for that turn, however many there were, so 150,000
phases of 9e-16 were lost whole, and as many of 10 pi put an amplitude 1.5e-10 off. And no review had read the circuit planners.

## The budget

Reading showed that the snap of angles was one of six places where something was dropped uncounted.

| Place | What went |
| --- | --- |
| `whole_quarters` | The distance to a quarter turn |
| `cancels` | What is left when angles nearly cancel, also for those with parameters |
| `half_turns` | The drift of k times the double nearest pi, 1.2e-15 at 10 pi |
| `folding.py` | Rotations passed a near quarter turn as if it were exact |
| `products.py` | Entries and imaginary parts below 2e-15 |
| `merging.py` | The rounding of up to 128 plain additions |

The last is now an exact sum, and the others are charged to 1e-11 for the circuit.

| Option | Why not |
| --- | --- |
| Share the budget of 1e-12 that larger residue has | Exports would use it up on rounding, and then get other plans |
| A signed budget, in which opposite errors cancel | Errors about different axes do not cancel |
| Charge `pi / 2` its 6e-17 from the true value | Whoever writes `pi / 2` means it. The basis changes of a large UCC circuit would spend the budget, and the rest of it would not merge |
| Exact only up to 2 pi | Tried. Tangelo writes `rx(-pi/2)` as 7 pi/2, and its 2,692 gates spent 1.7e-13, so 160,000 would have spent all |
| **Multiples of the double are exact up to 4 pi** | Chosen |

Of 62 public and benchmark files, every one that can be read lowers to the same bytes as before but three,
which have large angles or a large global phase (below). Tangelo's apart, none spent more than 6e-14.

## Large constants

Reading also showed that constants were added before they were reduced. A random circuit with some angles
near 1e7 was 4e-10 off, and near 1e12 it was 8e-6 off. Phase estimation has such angles. Constants above 32,
and sums above 1,024, are now wrapped through `sin` and `cos`, which reduce exactly.

An angle with parameters is not wrapped. The value of `a + 1e9` is rounded by any simulator, and each
rounds it in its own way.

## Fuzzing

[fuzz.py](odd-circuits/fuzz.py) draws angles at and near special values, shared and nonlinear parameters
that often sit on special values too, nearly real and nearly conserving matrices, small leaks, up to 16
controls, idle qubits, and echoes of earlier gates. It ran after the fixes above.

| Mode | Compares | Circuits | Worst |
| --- | --- | --- | --- |
| `lowered` | The lowered state and its charges with the reference | 36,756 | 1.4e-13 |
| `engine` | Amplitudes, energy and gradient, on 1 to 15 ranks and random layouts | 3,172 | 9.8e-13 |
| `wide` | The same at 12 to 20 qubits | 898 | 3.2e-14 |
| `qiskit` | Transpiled circuits with Qiskit's state, a tenth of them also on ranks | 6,837 | 8.5e-13 |

The first run had 175 differences of up to 4e-6 in 7,000 circuits. We took them for the planner's, but they
were the reference's: its `u3` added two huge angles before the exponential. They went once it
multiplied two exponentials. The fuzzer found no fault of the planners.

## Values too wide for a statevector

[sector.py](odd-circuits/sector.py) works among the states of one electron count. It checks the readers,
the lowering and the Jordan-Wigner sum at full width, but not the kernels, since 32 real qubits need 32 GiB.

| Input | Qubits | State from | qshard's Pauli sum | Recorded |
| --- | --- | --- | --- | --- |
| Water, 12 orbitals | 24 | Full CI | -75.71610715279 | -75.7161071528 |
| Nitrogen, 16 orbitals | 32 | Full CI | -109.10288937786 | -109.10288938 |
| Water, 19 orbitals | 38 | Full CI | -76.19901174245 | -76.199011742 |
| The same | 38 | LUCJ, 43,300 gates lowered to 5,052 | -76.06823653198 | -76.06823653197, by ffsim |

Full CI is PySCF's on qshard's integrals. qshard's own gives -75.71610715280 for the first. Water at 48
qubits has 1.8e9 determinants, 14 GB a vector, and was not checked.
