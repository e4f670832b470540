# Choosing stages by a beam search

## Problem

Across machines, remaps decide the time of a step. With gates kept in order, the 38-qubit `ladder`,
`scramble` and `excite` circuits need 96, 48 and 78 of them on 512 ranks. A prototype that let
commuting gates pass each other needed 4, 21 and 65, and those became the targets. The plan must
also be the same on every machine, so the search may not stop by the clock.

## Decisions

**Commutation by whole Pauli strings.** The prototype knew each qubit of a gate as X, Z or general.
That makes a Jordan-Wigner string block every excitation under it, although excitations on different
orbitals commute. A dependency graph would be exact, but it is quadratic to build. We keep masks for
the common cases and compare strings exactly only against the operations that a scan has put off,
and only when the masks cannot decide.

**Hill climbs inside a beam.** Half of the climbs start from random sets, and half grow a set from the
first waiting operations. A climb tries only qubits that some ready operation is missing alone.

| Remaps | Greedy | Beam, effort 2^27 | Beam, full effort (2^31) |
| --- | --- | --- | --- |
| `ladder-38`, 9 global | 4 | 4 | 4 |
| `scramble-38`, 9 global | 22 | 21 | 21 |
| `excite-38`, 9 global | 73 | 60 | 59 |
| `scramble-30`, 8 global | 29 | 28 | |
| `ladder-30`, 8 global | 6 | 6 | |
| `ladder-34`, 6 global | 4 | 4 | |
| `ladder-28`, 4 global | 5 | 5 | |

Full effort took 4, 7 and 11 s at 38 qubits, and 0.03 to 0.07 s at 20. Its last factor of 16 gains one
remap in 60. That is still worth ten seconds before a two-week run.

**Two weightings.** We assumed that the beam would match Qulacs's greedy planner everywhere. It lost
on both `su2random` circuits, 5 remaps to 4, at any effort. Their all-to-all CX layers hold nine in
ten operations, so the stage that runs the most operations is not the one that advances the circuit.

| `su2random`, greedy / beam | 28 qubits | 34 qubits |
| --- | --- | --- |
| Every operation counts 1 | 5 / 5 | 5 / 5 |
| A rotation counts 8 CX | 5 / 5 | 5 / 4 |
| A rotation counts 1,000 CX | 5 / 4 | 5 / 4 |
| The same three, searching from the end | 6 / 6, 6 / 6, 5 / 5 | 6 / 5, 5 / 5, 5 / 5 |

The weight of 1,000 costs `scramble-30` a remap (29 for 28), so both 1 and 1,000 are searched, with
half the effort each. Searching from the end never won with the beam, and was dropped.

**Volume second.** One remap of nine qubits sends 0.998 shards and one of a single qubit 0.5, so an
extra remap hardly ever pays for smaller ones. Volume only breaks ties, and a last pass keeps global
qubits where they are for as long as the stages allow.

## Against Qulacs

On 14 wide public and exported circuits and our six families at 38 qubits, all with 9 global qubits, qshard never
needs more remaps, even from Qulacs's fixed first layout. It ties on 15 and wins on five:
`scramble` (21 to 36), `excite` (60 to 131), `volume` (4 to 5), quantum volume at 32 qubits (12 to 32)
and an adder (0 to 3, which is classical and folds into the initial state).

## Other simulators

We read the programs' source and documentation. Of the papers we read only abstracts and openings.

| Work | How it treats global qubits | What qshard takes or does otherwise |
| --- | --- | --- |
| QuEST 4.1 (`QuEST-Kit/QuEST`), and the reference code of Jones, Koczor and Benjamin (`TysonRayJones/Distributed-Full-State-Algorithms`) | Each gate exchanges with one partner, through a buffer as large as the shard | Only for gates too wide for any layout, and in small chunks |
| Intel-QS (`intel/intel-qs`) | Exchange for each gate; the user may ask for a permutation | The permutation is planned |
| Qulacs (`qulacs/qulacs`) | Looks ahead greedily, after pulling forward gates that commute. Swaps in place, with partners in XOR order | Commutation, free diagonals and the in-place exchange; a search instead of one greedy choice |
| Qiskit Aer (`Qiskit/qiskit-aer`) | Fills the local set from the first waiting gates. Deals many chunks to any number of processes | More shards than ranks, so that any rank count works |
| Lightning-Kokkos (`PennyLaneAI/pennylane-lightning`) | Swaps on demand, and keeps the new layout | The layout is never restored |
| HyQuas (`thu-pacman/HyQuas`) | Greedy groups over the gates' dependencies | |
| Atlas (`quantum-compiler/quartz`) | An integer program for the fewest stages, and then the fewest qubits moved, with each qubit's gates kept in order | The same two goals and the free first layout. A heuristic search, which takes seconds and may reorder gates that commute |
| phase2 (arXiv:2504.17881) | No remaps; Pauli rotations with the same global part share one exchange | Pauli rotations as the basic operation |
| Lazy qubit reordering (arXiv:2410.04252) | Delays remaps so that they merge, and groups a Hamiltonian's strings by layout | Few layouts for the whole Hamiltonian |
| Häner and Steiger (arXiv:1704.01127) | Scheduled a 45-qubit circuit to cut its communication | |
