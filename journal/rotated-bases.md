# Bases and weights for H psi in rotated bases

**Problem.** H psi was over half of a `uccsd` step, at one multiply-add for each element of H and over half of the peak. So it had to do fewer.
In a rotated basis n one-electron operators are diagonal, and everything that contains one of them is a single hop. At 16 orbitals a hop is
about 4% of H psi, and a layer on one vector a sixteenth of a hop. So the questions were how few bases and layers will do, and how to find weights with the same bits on every CPU.
[rotated-tours.md](rotated-tours.md) has the planner and the checks.

## Between the spins

A basis that turns m orbitals adds at most m - 1 dimensions, and C(n, 2) are needed beside the plain basis. A prototype drew two random layers for each basis, and had to retry.
Two layers add m - 1 only if together they join all the orbitals. So we draw a *ring*, and pair its neighbours both ways. The search keeps an orthonormal basis of what is still missing,
extends the stop whose pairs miss most, and takes the largest volume of 12 rings, or of 96 for the last basis.

It met the counting bound in all 34 shapes that we tried, from 12 to 20 orbitals with 0 to 6 unturned ones. Where half a basis is missing at the end, one layer does.

| Orbitals, unturned at each of three stops | Bases | Layers | Length of the weights over that of a cluster's integrals | Search, ms | Fit, ms |
| --- | --- | --- | --- | --- | --- |
| 14, 0 | 8 | 14 | 4.0 | 18 | 4 |
| 16, 0 | 9 | 16 | 5.7 | 143 | 7 |
| 16, 4 | 12 | 22 | 3.2 | 44 | 12 |
| 16, 5 | 13 | 24 | 9.2 | 40 | 13 |
| 19, 0 | 11 | 19 | 9.3 | 176 | 24 |
| 19, 5 | 15 | 27 | 3.0 | 65 | 29 |

Times are from one core of a busy Xeon, with 16 and 256 rings. We had feared that the fewest bases would lengthen the weights a hundredfold, and rounding with them.

## Within a spin

The weights of T bases have d M - C(d, 2) - T n² effects, where d = 1 + T (n - 1) and M = C(n + 1, 2), and there are (n⁴ - n²) / 12 integrals.
The prototype's counts were cautious: this one allows 4 bases at 15 orbitals and 5 at 18 to 20, one fewer. With 2% to spare it held for every size from 2 to 31.

Bases that are only two layers apart often miss a direction although the count allows them. Rounds of the solver, for the best of 24 seeds (`benchmarks/own_bases.py`); a digit counts the layers before a basis:

| Orbitals | Fails | Works | Taken |
| --- | --- | --- | --- |
| 14 | 0222 | 0232: 1,061 | 0332: 441 |
| 16 | 02221 | | 02222: 281 |
| 17 | 02222 | | 03222: 494 |
| 19 | 02332 | 03233: 828 | 03333: 527 |
| 20 | | 03333: 1,158 | 022222: 279 |

Four layers apart nearly any seed works, so the table saves 4 to 8 layers on three journeys.
We expected a hill climb on the layers to rescue the failing patterns ([climbing.py](rotated-bases/climbing.py)). In 600 trials it rescued none of four, and at 16 orbitals it ended worse than most random
seeds, with 416 rounds. It judged by the weights' length after 50 rounds, which does not see the few directions that decide.

## The solver

| Option | 14 orbitals | 16 | 19 |
| --- | --- | --- | --- |
| Conjugate gradients on the projector of the bases' span. Chosen | 40 ms | 50 ms | 350 ms |
| Cholesky over the quadrics that vanish on all orbitals ([direct.py](rotated-bases/direct.py), with LAPACK): once, and each solve | 1.1 s, 3 ms | 1.9 s, 4 ms | 4,950 equations and 196 MB; not run |

The prototype's LSQR on the raw weights took up to 1,500 rounds twice. Using the projector removes the bases' own conditioning, and a round is one product of M³.
The direct solve would repay its factorisation after some 35 refills, and every plan would pay for it. Nothing refills these weights yet. If something does so at every step,
the iteration costs about 2% of a step at 32 qubits, but a third at 28 on 32 cores (projected). The factor should then be built and kept.

Sixteen orbitals are the one size at which the direct solve would save a basis. Four have 5,442 effects for 5,440 integrals, and the system is regular, with a least eigenvalue of 5e-7.
But the weights are 39 times the integrals' length instead of 2.4, and 2,000 rounds get nowhere. We left those 4%.

## The residual

What the weights miss is a two-electron operator. Its norm is at most the number of pairs of electrons times the largest singular value of its matrix over pairs, which two products bound.
The sum of its sizes, as for other clean-ups, would have used up the budget on rounding alone. The bound is 3e-14 at 24 qubits and 1.2e-13 at 32, of 3.2e-12.

The residual is taken against the integrals as given, so the planner needs no test of symmetry: complex orbitals with real integrals fail the budget, as huge integrals do.
Integrals are scaled by a power of two first, so weights and residuals scale exactly from 2⁻⁶⁰⁰ to 2⁶⁰⁰. The residual is computed in doubles, so at its usual size it is an estimate, good to a small factor.

## Not built

A closed loop of bases would take both vectors round once, 34 layers for 48. It needs angles other than 45°, and would gain about 2.5%.
