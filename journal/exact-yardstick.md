# The ranks as `solve`'s yardstick

## Problem

`solve` computed full CI on one thread of the client, through PySCF above 5,000 determinants. That took minutes at a million, and above two million a stretched
bond had no error at all. With [a solver on the ranks](exact-methods.md), the client's could have been retired.

## Why it stays

Seconds for water in 6-31G on one thread, in turn on a busy machine, with the cluster already running. The energies agreed to 6e-11.

| Active space | Determinants times orbitals⁴ | Client | Ranks, with guesses and plan |
| --- | --- | --- | --- |
| (8, 6) | 3e5 | 0.02 | 0.5 |
| (8, 8) | 2e7 | 0.07 | 1.1 |
| (8, 10) | 4e8 | 0.67 | 2.3 |
| (8, 12) | 5e9 | 9.0 | 3.5 |

Small cases would be 3 to 25 times slower. The client also works beside the training, and `FciSolver` and the survey of symmetries call it with no cluster at all.
So it keeps the cases up to a product of 1e9. Determinants alone are the wrong measure: LiH in 31 orbitals has only 216,000, and took the client over two minutes.
The limit of 200,000 states for a spin lattice was not measured.

## When the ranks are asked

A search takes 15 to 45 applications of H, and a training step about three. So beyond a million determinants it follows any training of 30 steps or more.
A rule by measured seconds was rejected on paper, since the verdict of two like runs would then differ.

The search runs after the training, so it needs no room beside it, and sees optimised orbitals. It is a run of its own, named after the training's identity and step:
one request would lose an hour's work at 38 qubits to any failure. It does not start from the trained state. That would save a few applications, but a circuit
that breaks a symmetry would make it store more.
