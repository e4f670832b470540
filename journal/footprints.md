# Footprints: what a task touches

Tasks used to name their memory by strings, and [psi was lent during its remap](bugs/core-psi-is-lent-during-its-remap.md). This file has the design that replaced them, and what it costs.
All times are processor times on a shared machine under heavy load, with release 0.5.0 and the new code in turn.

## The description

| Question | Taken | Not taken |
| --- | --- | --- |
| How do displaced buffers overlap psi? | A kind of memory says which shards it `lies_in`. Two uses conflict if one lies in the other | Letting a use of psi stand for all buffers in it. Those are not sliced, so a shuffle and a remap before the pass would have lost their overlap |
| What does a lend read if psi is displaced? | lam, which taking back writes. An energy alone swaps the two vectors' roles, and needs the same order | A schedule for each of the two |
| How is lam cleared? | Whole, by a task that touches only lam. It may run while psi travels | Leaving it uncut and on psi, which would end the slices of the passes after it. A kernel that clears one slice |
| Does a kept copy need an entry? | No. Each of its values is kept and restored with the same value of psi | |

The first version let lam be cleared beside a remap even when sending fills the cores. A test of that rule failed, and now the clearing waits there.

## The check of a schedule

It follows each vector's layout through the list of tasks. Then it plays the instructions, and requires that none overtakes an earlier task on its doubles. Following a sample of doubles was
considered. Comparing the slices' bits is exact, and as short.
A footprint gives the shards that a task *meets* apart from those that it reads. Only the latter make dependencies, and the check uses both. So it finds the first bug, which forgot a read.

Seconds at 38 qubits, three runs each:

| Plan | Ranks | Placing, 0.5.0 | New | Scheduling all phases, 0.5.0 | New, with the check |
| --- | --- | --- | --- | --- | --- |
| Lent psi | 512 | 0.01 | 0.01 | 0.090 to 0.120 | 0.099 to 0.135 |
| A tour in rotated bases | 512 | 0.01 | 0.01 | 0.031 to 0.038 | 0.042 to 0.062 |
| Scattered gates | 512 | 0.01 | 0.01 | 0.018 to 0.022 | 0.025 to 0.038 |
| The same | 511 | 0.14 to 0.15 | 0.15 to 0.24 | 0.060 to 0.107 | 0.051 to 0.077 |
| A sector with 600 doubles | 512 | 0.22 to 0.23 | 0.23 to 0.27 | 0.064 to 0.071 | 0.080 to 0.115 |

The price of each of these steps is the same in all six digits, and no pinned plan changed.

## The check of the psi that H meets

The proposal was to project psi on random vectors at the end of the forward sweep, and to compare that with the projection that lending takes anyway. That needs a second hash for each
amplitude in the digest's trip, and a tolerance.
But lending also makes a trip for psi's checksum, and the digest's kernel gives the same checksum. So that trip now takes the digest, which must equal the one that the forward sweep has already left.
The comparison is exact, so small angles do not weaken it. The copies are tied to that moment by their projections, as before.

| Cost | Measured |
| --- | --- |
| The trip | 0.58 ns for a double, in place of 0.29 |
| A gradient after a change of basis, and ADAPT-VQE's screening | One more trip of 0.58 ns, since no digest is at hand |
| A gradient of 24 qubits on two ranks, as the median of three | 0.625, 0.574 and 0.540 s before, and 0.636, 0.578 and 0.580 s after. The trip accounts for 0.002 s. The bits are the same |

With psi lent before its remap, an energy alone and a gradient at angles of 1e-6 both pass all other checks, and this one stops them.

Other passes take no digest, since each would cost a trip. A wrong layout that lasts is found by the adjoint sweep, or by the digest after an energy. One that a later move undoes is found only by the check of the schedule.
So is one within the gates of an energy alone.

## Random orders

`tests/support/order_cases.py` has 44 small plans. A case draws one of all candidate placements on 1 to 17 ranks, the machines, spare memory, threads, handovers and an order. Its results must have the bits of one rank, which NumPy confirms to 1e-10.

The seeds 0 to 1,999 all passed, in about 100 minutes of one core.

| Of 2,000 cases | Had |
| --- | --- |
| 63 to 302 | Each number of ranks |
| 998, 726, 184, 92 | A full vector, a sector, even storage, half storage |
| 242 | Rounds of lent psi, 51 of them after a move. In 101 cases psi was displaced |
| 458 | Schedules with over twice as many instructions as tasks |
| 229, 402, 321 | Excursions, unequal shares, kept states |
| 376, 1,015 | Handovers allowed, several threads |

Evolutions, searches and screenings are not among the subjects. Their operators repeat as those of a loss do, which is one.

Two gaps cannot change a value once the others are closed, since the order already follows from them: that displaced buffers lie in psi, and that taking back writes it. So the cases also compare the vectors before and after each task with its footprint.
The test's first failures were its own: it shuffled the moves that run one by one, which have no footprints.

## The main job on a real molecule

Water in 12 orbitals (24 qubits), under two layers of RY and CZ, took three or four steps of SGD on a standing cluster, with the grid. A machine was killed in the second step, and a twin ran without faults.
The reference applies H with PySCF to each count of electrons, and takes the gradient with NumPy. With its symmetry this molecule mostly takes a tour, so its orbitals were mixed by a random rotation.
For 15 ranks the planner takes a tour even so. Those runs were therefore given the plan for three ranks, as a run that began on three would have.

| Ranks | Error of the gradient: Jordan-Wigner | Bravyi-Kitaev | Parity, with no spare memory |
| --- | --- | --- | --- |
| 2 | 1.3e-14 | 3.8e-15 | 1.4e-14 |
| 3 | 3.1e-15 | 3.6e-15 | 2.7e-15 |
| 15 | 3.1e-15 | 3.6e-15 | 2.7e-15 |

All nine lent psi, and their energies were within 6e-13. No twin had a failure. Each killed run repeated only its second step, and ended with its twin's bits.
