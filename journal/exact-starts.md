# Where an eigensolver starts, so as to skip no state

## Problem

No test of a residual finds a state that the start lacks. From Hartree-Fock, N2 and C2 skip one, and one recurrence finds only one component of a degenerate state.
Lz, non-Abelian groups and translations hide further symmetries inside an irrep. A trained circuit's spin is impure, so it can lead to a triplet.

## Molecules

Each Abelian symmetry gets a selected CI (`chemistry/states/guesses.py`). The survey of `solve` could not serve: it uses LAPACK, whose degenerate vectors differ by CPU.

| Option | Outcome |
| --- | --- |
| Round LAPACK's amplitudes | Rejected on paper: it spoils the spin, and does not fix degenerate vectors |
| Our own dense solver on 1,000 determinants | 6 s for each symmetry |
| The same on 400 functions of the wanted spin, which span about 1,100 determinants | 0.3 s, and the spin is pure to rounding. Chosen |

States are then found in turn, each from the lowest guess that is orthogonal to those found. When there are enough, the other guesses are *trials* if their state may lie lower.
The doubt is twice the second-order energy, a quarter of the correlation energy and 20 mHa, or 1.5 times the error that a guess has turned out to have. These numbers were
set before any test. A trial ends once its residual is under a quarter of its height above the last state, which leaves it under 6% of lower ones.
Lanczos's method cannot be kept orthogonal to a state that it no longer holds, so it also uses the Chebyshev-Markov-Stieltjes bound on its start's weight below that energy.

| Applications for one state | The state | Trials one by one | Their sum as one trial, with a stricter end |
| --- | --- | --- | --- |
| H8 at 2.5 Å | 51 | 196 | 54 |
| H9 at 1.8 Å | 42 | 216 | 36 |
| C2 at 1.6 Å | 15 | 15 | 17 |
| CN at 1.6 Å | 13 | 18 | 21 |

The sum is chosen. Only a guess whose estimate equals a found state's is still tried alone. Searching all irreps in one vector, with coefficients for each, would need no
margin between irreps. It was not built, since it stores up to eight times as much.

A symmetry that no label shows can be missing from all guesses. So if they hold under half of a state that was found, the trial starts from a random vector
([the bug](bugs/exact-poor-guesses-skipped-a-state.md)). Always doing so would cost about as much as one more state from a random start.

The first version also ran `solve`'s survey, for its warning about a lower triplet. That took 9 of the 15 s before the first step at 32 qubits, in a profile on a busy machine. One small round
for the next spin now gives that warning while the ranks start. The survey runs only where it may refuse the input.

## Lattices and operators

There is no small CI in a site basis, so each state starts from a new random vector, a hash of the index. A block of random vectors that is refined at its lowest state was rejected on paper: the
second component of a degenerate state would have only the weight that mixing gives it. A warm start gets 0.3 of such a vector.

## Spin

The preconditioner is averaged over each configuration, so a pure start stays pure but for rounding. A penalty within H would cost H its rotated bases.
So S² is a phase of its own, whose weight can change during a run. One state starts with none. If a converged state has another spin, the weight is raised and its search begins again.
Lanczos's method need not make its state to know the spin: an eigenvector of another spin cannot have more weight in the start than the start's whole impurity.
