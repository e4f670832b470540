# The order of excitations, and where an ansatz starts

## Problem

An excitation needs its four qubits local. The planner may reorder only gates that commute, but the
builder of an ansatz may pick any order, since every order is a valid product form.

## Options

Forward remaps that the planner found at 38 qubits, for a cluster of 19 hydrogens. UCCSD was screened
at 0.0035, which left 2,106 excitations.

| Circuit | Ranks | In index order | Nested runs |
| --- | --- | --- | --- |
| UCCSD | 64 | 9 | 6 |
| UCCSD | 512 | 16 | 6 |
| UCCSD | 4,096 | 24 | 19 |
| 2-UpCCGSD | 512 | 7 | 7 |

Nested runs drop the least used qubit until a quarter are gone, emit the gates that are left (ordered
in the same way), and repeat. Ordering for the actual number of ranks would do better at 4,096, but
the circuit, and so the energy, would then depend on the cluster. We expected a gain for k-UpCCGSD as
well, and there was none. LUCJ needs 3 remaps on 512 ranks, the Givens fabric 5, and 30
hardware-efficient layers 2.

## Starting points

Millihartree above full CI, before any training, in STO-3G on 12 qubits:

| Start | LiH | H2O |
| --- | --- | --- |
| Hartree-Fock | 20.4 | 49.5 |
| UCCSD from MP2 | 3.0 | 4.6 |
| UCCSD from CCSD | 0.02 | 0.11 |
| 2-UpCCGSD from MP2 | 11.4 | 28.5 |
| LUCJ, 2 layers, from CCSD | 12.4 | 38.3 |
| The same with all controlled phases | 6.3 | 22.2 |
| The same with 40 layers | 0.02 | 0.12 |

The last row meeting UCCSD is the check on the factorisation. MP2 is the default because it needs no
PySCF. Its singles vanish for Hartree-Fock orbitals, so screening by them would drop every single
excitation; we take singles to second order, where only those that symmetry forbids are zero.

## Exact cancellation in the mapping

Two of the eight strings of a same-spin four-index term cancel between three integrals. Subtracting
exchange from direct integrals first would round, and leave terms near 1e-18. They enter the exact sum
apart instead, and 19 orbitals give exactly 189,526 terms, in 0.28 s.
