# Three eigensolvers, by the memory that they have

## Problem

Above a million determinants there was no exact energy to judge a circuit by. The plan was Lanczos's method in the training's two vectors for one state, and Davidson's
for several. The goals were 45 applications of H for a state, and 8 times PySCF's speed in a fifth of its memory. [The starts](exact-starts.md) have their own entry.

## One state

H psi is only 7.5 times quicker than PySCF's on 8 cores, so the count of applications decides the speed. These counts are from guesses, and for a loose residual. [Random starts](exact-starts.md) take two to five times as many.

| Applications, for 1e-8 | Lanczos, energy alone | With its state | Preconditioned, with its state |
| --- | --- | --- | --- |
| Water (8, 12) | 21 | 42 | 9 |
| Hydrogen cluster (14, 14) | 32 | | 16 |
| Cr2 (16, 16) | 53 | | 20 |
| Hubbard 4×2, from a random vector | 57 | 114 | 45 |
| Heisenberg 4×3, the same | 28 | 56 | 26 |

So Lanczos's method is the wrong default for a molecule. Davidson's needs seven vectors. Conjugate gradients need four: the estimate, a direction, and H times each. They are
the same code with a basis of one vector, and took 18 applications for the cluster at (16, 16). PySCF holds 29 vectors, so four are within a fifth. Lanczos's method remains for
large lattices, where the diagonal helps little, and for machines that four vectors would more than half fill. Only the machines' size counts, never what is free.

## Lanczos's state in two vectors

| Option | Outcome |
| --- | --- |
| Add the vectors up in a third, on a second trip | Half as much memory again. Rejected on paper |
| Write each vector to disk | 8 GiB a step for Cr2 in 38 qubits. Rejected on paper |
| Clenshaw's recurrence | It needs the start at every step, which a circuit's state cannot give |
| Apply H to the partial sums, which obey a two-term recurrence with the Lanczos vectors | Chosen. One more application measures the true residual, and a new cycle starts if that is too large |

The second trip is made only when the state is first read. Its applications are steps of the run like any others.

## The training's H psi

An operator's first pass overwrites lam, and its last layout is whatever suits the adjoint sweep. A search's plan clears those flags, and the placement adds the moves back to the
first layout. Then the other vectors never move. Undoing every move in reverse would have doubled the traffic. A sector's rows come back in another order, which no existing move changes, so
ranks cycle them in place. The change of basis for Bravyi-Kitaev and parity encodings is left out, so such operators get the slower Pauli passes.

All other algebra is one small interpreter over tiles (`kernels/state/combining.py`), so that one kernel is compiled, and a trip reads each vector once. Products are cut into three
digits of 50 bits, whose sums no layout changes. The same trip takes the digest of all that it reads and writes, so no gap lies between a check and a use.

## What went wrong

- Vectors were first saved after two minutes and twice the last save's time, as a simulation's are. For Cr2 in 38 qubits that was 25 GiB every five steps, took as long as two steps, and
  would have filled the disk. Now it is ten minutes and twenty times, or at once after a failure has cost 30 s. `--save-state never` turns it off.
- The hint at a lower triplet was 540 mHa off for that Cr2: the second-order energy of 48 functions overshoots. At most 0.1 hartree of it is now trusted.

## Machines that compute wrongly

A training's proof repeats a committed forward sweep. A search has none, and the steps that new ranks repeat are no proof when they start from a fresh save.

| Option | Outcome |
| --- | --- |
| Repeat the first step | Free to record, but a sparse or warm start leaves whole ranks with zeros. Rejected on paper |
| H times a fixed random vector, whose digest the first machines commit | Chosen. It costs one application at the start, and one whenever a machine is new |
| For a handover: that proof after the step | It overwrites the vectors. So it is the fallback, with new ranks |
| For a handover: the training's rehearsal, with H and one trip in place of the forward sweep | Chosen. The search goes on in the middle of its application |

Damage to H psi below 1e-10 of its length goes unseen, as in training. It is harmless to the result, but ranks that later repeated that step got other digests, and the run stopped until `--replan`.
Now they pass the proof and repeat the steps once more. If they match the ledger, the damage was in the repetition. If they match the first repetition, the search goes on from that, with a notice.

## Not done

- The goal of 45 applications is met only by molecules with a wide gap.
- A state on the disk of a drained machine is [computed again](bugs/exact-state-unread-beside-its-machine.md) for a request. Copying its files would be far quicker.
