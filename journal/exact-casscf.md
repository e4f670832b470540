# CASSCF inside one search

**Problem.** `exact` had fixed orbitals. A solver built around it by hand started cold at every move, and had not finished N2 (10,12) after 17 searches. PySCF's loop around a solver is also outside the crash safety.

**Design.** The search goes in rounds, and the orbitals move between them, as steps of the same run. The pieces existed: density passes, Newton's method at fixed densities and refilled tables from `solve`, and Davidson's method with its found states in fixed vectors.
A state's old vector is still in place when its turn comes, so a warm start needs no memory. The orbitals are part of the progress that each step commits, so repeating steps from a save needed no change.

| Choice | Taken | Rejected |
| --- | --- | --- |
| A root that has crossed | A last round from random starts, which is the ordinary search | Trusting the warm vectors, which stay in their own symmetry for ever |
| The integrals over all orbitals | In each request that moves them | Kept on rank 0, as in training: a successor would have to inherit them, for ten to forty requests in a run |
| Refilled tables | Each rank fits its own, once a round | Shared fitting. A rank that has taken over lacks the tables, and would start an exchange that its predecessor's record does not have |
| Symmetry | All that the target allows | The first guesses' symmetries, as for fixed orbitals: other orbitals may favour another |

## How to move

Ten molecules without symmetry, in 6-31G, with 6 to 8 active orbitals and PySCF's full CI for the densities, to a gradient of 1e-6. The count is of rounds, or for PySCF of macro iterations, each of which has several updates of the vector.

| Moves | Rounds in all | Ends above the lowest minimum seen |
| --- | --- | --- |
| PySCF's one-step method | 327 | 1 (1.1 mHa) |
| Relax fully at fixed densities | 190 | 3 (3.2, 1.1, 0.02 mHa) |
| That while far away, then L-BFGS | 122 | The same 3 |
| That, remembering 30 moves for 10 | 122 | The same 3 |
| That, with rotations among the active orbitals | 109 | The same 3 |
| One Newton move a round while far away, then L-BFGS | 170 | 1 (0.02 mHa) |
| **That, with rotations among the active orbitals** | **160** | **1 (0.02 mHa)** |
| One move of radius 0.2 for 0.5 | 262 | 1 (0.02 mHa) |

Relaxing fully is quickest, but the first densities are those of Hartree-Fock's poor virtual orbitals, and it commits to the nearest minimum. We took the slower way for its lower minima.
Rotations among the active orbitals cannot change an exact energy. They still help, since at fixed densities they stand in for a part of the state's response.

No rule finds the lowest minimum. Formamide (10,10) in cc-pVDZ ends at -169.0950 in PySCF, at -169.0902 when relaxed fully, and at -169.0869 as built. PySCF returns to the last from two random displacements, so it is a true minimum.

## What went wrong

- The first version never settled. Conjugate gradients take a squared gradient below 1e-13 for zero, which suits training and is above this tolerance. The gradient is now scaled to length 1.
- We had expected the preconditioner, which stays the diagonal of the first orbitals, to need refilling. Rounds take 6 to 11 applications throughout, so it was left.

## Against PySCF

N2 at 1.1 Å in cc-pVDZ, with 14 electrons in 14 orbitals, on 32 quiet vCPUs. Both began from the same RHF orbitals with their default settings, and ran once. We wanted to be twice as fast.

    python -m benchmarks.casscf 14 [--symmetry] [--pyscf]

| | `exact(optimize_orbitals=True)` | `mcscf.CASSCF` |
| --- | --- | --- |
| With D2h | 42.7 s, to -109.15669733 | 176 s, to -109.15669722 |
| Without symmetry | **Cut off after 220 s** | Not run |

So with symmetry it is 4.1 times as fast. An earlier run, whose script was not kept, took 27 s to the same energy.

**Without symmetry the ranks never got to work.** The whole machine used 226 processor seconds in those 220. On another machine, the client was in `natural_irreps.natural_order` at both of two samples.
That is the test for a saddle, which takes density matrices from PySCF's selected CI on one core. A molecule that has no symmetry at all was not timed.
