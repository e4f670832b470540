# A quasi-Newton method for expensive steps

## Problem

L-BFGS with ten pairs had not converged after 1,000 steps on most circuits other than one layer of UCCSD. A history of
200 needed far fewer steps, but made each 130 ms slower: all 40,000 dot products were summed anew, and each manifest of
1,200 angles had 3.9 MB. The goal was a third of the steps, for under 10 ms a step.

## Method

`benchmarks/optimizer_problems.py` has a tuning set and a held-out set, which was written down first and not run until the
constants were fixed. The score is the steps to come within 1e-6 of where the old method ends (at a gradient of 1e-5, or
step 1,000), divided by the old method's steps. A run that never gets there counts as infinite. Tables give the median
over problems and three or five starts, which differ by 1e-3. Paths are chaotic, so differences below about 0.03 are noise.

The prototypes are in `quasi-newton/`: run `problems.py`, and then, say, `dense.py '[(lbfgs, dict(m=200))]'`.

## Which family

On 15 tuning problems. "Preconditioned" applies only to the three of UCCSD.

| Method (`dense.py`) | Score |
| --- | --- |
| L-BFGS, 50 or 200 pairs, the usual scale s.y / y.y | 0.72, 0.54 |
| 200 pairs, scale \|s\| / \|y\| | 0.35 |
| 50, 100 or 200 pairs, a running mean of that scale, preconditioned | 0.61, 0.42, 0.34 |
| 400 pairs, twice that scale, preconditioned | 0.30 |
| 25, 50, 100 or 200 pairs, a running mean of s.s / s.y, preconditioned | 0.97, 0.83, 0.47, 0.34 |
| Full BFGS, first scaled by s.y / y.y | 0.76 |
| by 10 or 100 times that, preconditioned | 0.50, 0.40 |
| Self-scaled BFGS (Oren and Luenberger, only ever lengthening), preconditioned | 0.40 |
| with a first scale of 10, and Fletcher's rule for the first trial | 0.33 |
| Al-Baali's self-scaled Broyden family | 0.46 |
| SR1 where it stays positive, else BFGS | 0.85 |

We expected memory to be all that mattered. But textbook full BFGS was worse than 50 pairs. Its first scale comes from the
stiffest directions, and BFGS is slow to lengthen a direction that is too short. What wins is long memory together with
optimism about unknown directions, and then a rule that cuts the trial back. Optimism with a short memory loses.

## Where to keep it

| Option | At 1,200 angles | Verdict |
| --- | --- | --- |
| The dense matrix in each manifest | 5.8 MB as a triangle | Too large, and it grows with the square |
| 400 pairs in each manifest | 7.7 MB | Too large |
| Pairs in append-only pages beside the log | About 20 kB a step | Not built. An entry would no longer be complete in itself, so copies, `verify`, removal and growth would each need a second mechanism |
| A reduced Hessian: one basis vector a step, and a k by k factor | 610 kB at most | Chosen |

In a reduced Hessian the method is exact BFGS on the function restricted to the basis, whatever that basis is. So the basis
can be rounded brutally: one byte a component scored 0.32, as did doubles (`reduced.py`, 18 problems). Pairs of L-BFGS could
not be, as rounding y breaks the secant equation. Bytes also make the dot products sums of integers, exact on any ranks.

The price is that stored runs of L-BFGS are no special case of it. They keep `lbfgs.py`, which `--history` also selects, and
the two share the line search. No setting was added: a nil `history` is the new method, so stored runs keep their identity.

The first real version failed on most tuning problems, though the prototype had worked. Two rounds of Gram-Schmidt against a
rounded basis leave 0.2% of a vector, and we accepted remainders of 0.5% as new, so copies of one vector piled up until
the basis's condition number was 1e16. It now iterates until a round removes little. Three runs also flew off, because a
rejected trial could lengthen the next. A rejected trial now shortens it.

## The details

Each row changes one thing in the bold row above it. `reduced.py`, 18 problems.

| Variant | Score | Kept |
| --- | --- | --- |
| **256 vectors, self-scaling, Fletcher's rule, optimism 2** | 0.32 | |
| no self-scaling; no Fletcher's rule | 0.35; 0.44 | both stay |
| optimism 6 | 0.29 | yes, rising from 1 over 150 steps, which spares easy problems (1.04 instead of 1.36 on one) |
| curvature at the new point from the two energies | 0.29 | yes |
| rejected trials update the Hessian | 0.30 | yes |
| 128 or 512 vectors | 0.34, 0.30 | 256 |
| **optimism 4, the two energies, moves of at most 0.3** | 0.29 | |
| each pair made conjugate to the last | 0.27 | yes: 13 steps instead of 16 on stretched UCCSD |
| the correction along the last move never cut back | 0.30 | no |
| self-scaling downwards too | 0.47 | no |
| a preconditioner where only some parameters have one | 0.30 | no |
| moves of at most twice the last | 0.29 | three times, in place of 0.3, as it needs no unit |

The product scored 0.26 on the tuning set. The preconditioner is the diagonal Hessian at the reference, from the energies of
determinants. Unlike orbital energies that needs no molecule, so `train` gets it too. It takes UCCSD from 7 steps to 4.

## What to forget

The first held-out run scored **0.47**, and two of its problems showed a fault: progress nearly stopped once the basis was
full. We kept the newest 192 directions, and so forgot the stiff ones, which then came back as unknown and were taken to be soft.

| At a cut | Six problems of 368 to 1,200 angles | Ising, 558 angles |
| --- | --- | --- |
| Keep the newest 192 | 0.63 | 0.47 |
| and drop the optimism after it | 0.59 | 0.46 |
| Keep the newest 32 and the stiffest 160, by SVD | 0.48 | 0.39 |
| The same by power iteration, which needs no LAPACK (chosen) | 0.50 | 0.40 |
| The newest 384 of 512 | 0.49 | 0.38 |

## Growth

ADAPT-VQE gives a curvature for each new angle, which becomes its scale. Steps to come within 0.03 to 0.3 mHa of full CI, one run each, before the change above:

| | H2O 6-31G | H8 | CO | stretched H2O |
| --- | --- | --- | --- | --- |
| Ten pairs, kept through growth | 280 | 240 | 153 | 212 |
| The default | 183 | 178 | 94 | 113 |
| without optimism | 142 | 178 | 79 | 123 |
| without self-scaling | 163 | 195 | 98 | 105 |
| with 64 vectors | 202 | 169 | 101 | 115 |

No variant won on all four, so growing runs have the same constants.

## Result

The target was missed. With the new cut the first held-out set still scored 0.47, and a second one, written before it was
run, 0.41; together 0.41. The tuning set's 0.26 was too kind, for two reasons. It had only two quick problems, where a third
of 5 to 30 steps is hardly possible. And fewer of its runs ended in another minimum. Of the 90 held-out runs, 13 never reached
the old method's energy. In the three such runs that we traced, the new method led until step 333, and then converged to a
higher minimum, while the old one crept on to a lower. From a start 1e-3 away the order was the reverse each time.
Nothing here escapes a minimum.

The update takes a mean of 1.4 ms of processor time at 1,200 angles with a full basis: 0.7 ms, and 48 ms at each cut.

## Flat diagonals, large objectives, and what counts as converged

An XY chain with a field of 1e-3 ended as converged at step 11, with no parameter moved. The curvatures were the gaps on
the diagonal, about 1e-3, while the couplings were 1. So the first Newton move was thousands of radians long, ten trials on a
periodic function did not shorten it enough, and a failed first search was taken for a minimum. Separately, the thresholds were
absolute. At a scale of 1e6 the gradient's noise lay above 1e-12, so the search went on in noise until a squared length fell
below the exact sums' resolution, and was divided by.

| Option for the curvatures | Result |
| --- | --- |
| Raise every gap to the largest coupling | Angles of at most 4 on 27 disordered chains, but N2 at 2.0 Å took 18 or 19 steps to 1e-6, against 17 |
| None if the median gap is below the largest coupling; else raise a curvature only so that the first move is at most 1.5 (chosen) | N2 takes 17 again. On 12 chains with partly flat diagonals the largest angle was 16, and the next 5.4 |

Angles of 1,000 on a Hubbard ring with U = 1e-3 were not the optimizer's, as we first assumed: they were MP2's starting amplitudes.

For the scale, each threshold could have been made relative. We instead multiply the energy by a power of four, chosen at step 1
from the weight of H. It changes no digit, so ordinary runs keep their steps: all 48 benchmark problems end at the same step as before. From 1e-20 to 1e8, a flat chain converges in 55 to 59 steps.
The factor is in the optimizer's state, not in its settings: it is no choice of the user's, and its absence marks a run of 0.2.0.
All other new rules apply only where that release ended or crashed, so stored runs keep their bits and are also mended.

A small gradient alone is poor evidence when a penalty dominates the weight, and a failed search alone is none. Convergence after a failed search needs both.
