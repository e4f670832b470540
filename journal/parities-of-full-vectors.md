# A full vector leaves out one qubit for each parity

## Problem

Ising, XY and pairing circuits conserve no count, so they ran on all 2^n amplitudes. An XY circuit leaves half of them zero. An Ising ansatz
or QAOA has no zeros at all, but keeps the product of X, so every amplitude is stored twice.

## Options

| Design | Verdict |
| --- | --- |
| Name shards by parities, and do not store the empty ones | Not built. It serves only parities of Z. The parity would have to be global in every stage, every tour of H and every saved state, also on one rank. Ownership, remaps and files would all need missing shards |
| Turn the whole run into the X basis, where the product of X is a parity of Z | Not built. Amplitudes and samples would need a last layer of Hadamard gates on the whole state, and digests would describe a state that nobody asked for |
| A general Clifford frame that puts each parity on a qubit | Not built. It needs a stabilizer state to be synthesised with its phase, and the frame to be undone for each answer |
| **Restrict the state to one value of one qubit** | Built. The compiler writes a circuit and operators on fewer qubits, and nothing below it changes but an OR that became an XOR in the scans |

The last is tapering (Bravyi et al., arXiv:1701.08213) without its Clifford rotation. For a parity G, take a letter A on one qubit that anticommutes with G,
and store √2 ⟨A = 1|ψ⟩. A string that commutes with A acts on that as it stands. Any other is multiplied by G first.

The surprise was how little the opening needs. Any gate that leaves the qubit alone passes unchanged, whatever it does to G. A one-qubit Clifford gate
on the qubit only changes A and a phase. So Hadamards, GHZ states and singlets need no special case. A CX on the qubit must commute with A,
and otherwise another qubit is tried: for a GHZ state the search ends at its first qubit.

The same rule gives the variance. For a term that changes parities, the formula yields a vector of the right length, though not a Hermitian
operator. Terms that change the same parities are applied together, and the squares are added. Squaring those terms instead would have been quadratic in their number.

## The light cone comes first

The first version was slower than the whole vector for shallow circuits on several ranks. A whole vector is remapped while only a small light cone
is reached, and sends almost nothing. But X on the tapered qubit had become X on all others, which has to wait for all their Hadamard gates.

G is not the same at all times: it has Z on every qubit that has not had its Hadamard gate yet. So the gates on the tapered qubit, with all that they depend on,
now go first. They then flip only their own cone. Counted for 26 qubits, 3 layers and 8 ranks:

| | Ising: sweeps send | Forecast cost | MaxCut: sweeps send | Forecast cost |
| --- | --- | --- | --- | --- |
| Whole vector | 0.08 of its size | 2.61 | 0.08 | 0.72 |
| Tapered, in the order written | 2.63 of its size | 2.90 | 2.63 | 1.46 |
| Tapered, cone first | 0.08 | 1.76 | 0.10 | 0.38 |

We had expected wide rotations to cost in deep circuits too. They do not, since [stages of parities](parity-stages.md) give a rotation of any width one dimension.
In H the wide term is streamed, which sends one more tapered vector. So an Ising step on 8 ranks sends 1.4 times less, not 2.

## Measured

`earlier-figures/performance.md` has the table: 1.3 to 2.5 times quicker for one parity, and 2.0 to 4.0 for two, at 24 to 28 qubits.
On 8 ranks the XY and pairing circuits of 12 layers sent no less than the whole vector. With parities of Z the rest of that is zeros,
which the exchange already leaves out. So those save memory and time, and only other parities save bytes.

Molecules with 200 Pauli rotations XXXY, which conserve no count, on 8 cores. The second of two gradients, in seconds:

| | Parities | Tapered | of which H | Whole | of which H | Forecast, tapered over whole |
| --- | --- | --- | --- | --- | --- | --- |
| Cr2, 24 qubits | 5 | 0.018 | 0.006 | 0.31 | 0.17 | 0.05 |
| No point group, 24 qubits | 2 | 0.26 | 0.22 | 0.41 | 0.25 | 0.90 |
| No point group, 26 qubits | 2 | 1.25 | 1.12 | 1.69 | 1.14 | 1.01 |

Terms on a tapered mode leave the electron passes for Pauli passes, and that takes all of H's gain. The last row is why a near tie goes to the tapered plan.
With random gates and terms on 12 qubits, the whole vector was forecast to be quicker in 6 of 40 cases, all on 2 or 3 ranks.

## What is found

Seven Qiskit circuits (QAOA, three Ising ansatzes, XY, XYZ from singlets, and one from a cluster state) were exported as written and through seven settings of the transpiler:
bases with cx, cz, ecr and u3, levels 1 to 3, and routing on a line. With free parameters all 56 had all their parities. With bound ones 51 had.
The other five were at levels 2 and 3, where blocks of constant gates are rebuilt. On circuits of 38 qubits without a parity, the search takes under 20 ms.

## What a review found

Random Qiskit circuits with unitaries, controlled gates, leaks of 1e-9, idle qubits and closing Clifford gates gave no wrong value.
Nor did random pools, molecules, PennyLane's measurements, or circuits of 33 to 50 qubits of which up to 38 were tapered. The faults were around the edges:

- Two plans made small calls slower. Planning an Ising ansatz of 10 or 16 qubits for one rank took 1.7 or 1.8 times as long as with `full`, and that is longer than several steps.
  Up to 18 qubits on one rank, only the tapered plan is now made. On several ranks the whole vector can win, so both still are.
  The search walks the circuit once more for each parity: with 11 to 19 parities planning takes 2 to 2.5 times as long, for a state that is thousands of times smaller.
- `irrep` tapered only if no count at all was conserved, and an idle qubit is such a count. It then took a sector 2 to 8 times larger than what `auto` stored.
- `status` said `full`, and `resume --storage full` was refused. What `status` shows is now always accepted.

## Left out

- A sector is never given up for a tapered vector. Pair excitations alone would keep one parity for each orbital, and could be far smaller that way.
- Density matrices use only parities of Z. Their tests of a qubit's value do not commute with the others, and fermions do not have those.
- Each parity with X or Y doubles the scans for samples, so at most four are taken. That gives the samples of the whole vector for the same seed.
