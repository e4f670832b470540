# Where an eigensolver starts, so as to skip no state

## Problem

No test of a residual finds a state that the start lacks. From Hartree-Fock, N2 and C2 skip one, and one recurrence finds only one component of a degenerate state.
Lz, non-Abelian groups and translations hide further symmetries inside an irrep. A trained circuit's spin is impure, so it can lead to a triplet.

## The choice: random starts for everything

The first design, below, started from a selected CI and refined further guesses as trials. It was mended twice, and still ended stretched H8 1.4e-7 too high.
Its first attempt had stopped after 12 applications at a residual of 2e-5, on a mixture of 14 singlets within 5e-6. The guesses had promised a wide gap, and were themselves 0.2 hartree off.

The wrong guess was that poor guesses are the trouble, and can be recognised. A version that began again from random vectors at any sign of them (little weight, many applications, a trial inside a supposed gap) mended H8.
Then came 40 random arrangements of 7 or 8 hydrogen atoms in distant fragments, against dense matrices. In 5 the lowest state was 9 to 23 mHa too high, and in a sixth one of the lowest three.
The guesses held all of the state that was found, and had its energy to 1e-4. A selected CI grows around what it has, and fragments nearly keep their own spins and charges. Nothing in such a run shows the loss.

| Option | Outcome |
| --- | --- |
| Begin again at signs of poor guesses | Skipped the ground state in 3 of the first 16 arrangements |
| A guess, and then always one random trial orthogonal to it | For one state it costs what a random start does, and needs more than four vectors. For three it would take about 65 applications for 125. It still needs the gaps, which degenerate states of other symmetries hide. Rejected on paper |
| A guess with some noise | The noise must decay as far as a whole random start, and the guess only lowers a hidden state's share. Rejected on paper |
| A random start for each state, to a residual of 1e-10 | Chosen. It needs no gap. A state that lies d lower is missed by a chance of about 1e-10 over d |

That chance holds for Lanczos's method, which can only raise a lower state's share. For the preconditioned methods it is an estimate.
All 74 test molecules were then within 1e-10 of dense matrices, by each of the three methods. Three states of H8 at 4.5 Å stalled in 12 basis vectors, and take 753 applications in 24, which small vectors now get.

| Applications for one state, by Davidson's method | From guesses | Random, to 1e-4 | To 1e-7 | To 1e-10 | Damped, with a penalty of 0.15 for 0.5 |
| --- | --- | --- | --- | --- | --- |
| NH3 (8, 8) | 6 | 14 | 20 | 26 | 20 |
| Water (8, 10) | 8 | 17 | 24 | 30 | 26 |
| N2 at 1.1 Å | 7 | 17 | 24 | 31 | 27 |
| N2 at 2.0 Å | 13 | 31 | 46 | 61 | 55 |
| CO at 2.2 Å | 16 | 48 | 75 | 103 | 65 |
| H9 at 1.8 Å | 78 | 49 | 79 | 104 | 103 |

The damping lowers the start's part in determinants more than a hartree above the lowest, and alone saves up to 3 applications. The rest comes from the smaller penalty. With none, N2 at 2.0 Å takes 86.
Floors of 0.03 to 0.5 in the preconditioner, and a penalty of 0.07, gained at most 1% over 13 molecules. Water's three states (8, 12) take 123, and a cluster of 14 hydrogen atoms 73 in four vectors.
Of the 30 targets of `benchmarks.exact_states`, 18 take at most 45 for one state, and the worst 158. So the goal of 45 is given up for the right answer. A warm start is a guess too, and now only gives an early estimate.

## What the selected CI may still decide

Where it is the whole space, its states are the starts. Otherwise its energies are only upper bounds, which set the first penalty and the level of the damping.
At first it decided two more things, and [each lost a ground state](bugs/exact-damped-or-left-out-a-state.md) of a model whose electrons pair or attract in a high band.

| Option | Outcome |
| --- | --- |
| Damp the determinants that lie a hartree above the guess's largest | A band 30 units high keeps 1e-12 of its amplitude. The energy was 15 to 24 units too high, as it can be for any model in eV |
| Set that level from the guesses' correlation energies | Rejected on paper: the guesses do not see the band |
| Damp only above the guess's energy plus the weight of all terms outside the preconditioner | Chosen. No wanted state lies wholly up there. Ordinary molecules lose the damping, and water, N2, LiH and HF take 1 to 4 more applications for that |
| Above 4 million determinants, store only the symmetries whose guesses come within their doubt and 0.1 hartree | It kept one irrep of water (10, 15) and N2 (10, 16), and all of Cr2 (18, 19). In the model's 7.9 million determinants it left out a state 1.57 units lower |
| Store every symmetry that the target allows | Chosen. Without `--irrep`, that water takes 4 times the memory, and that N2 8 times |

The counts in the section above are those with the first damping. Of the 30 targets, 17 now take at most 45, the worst still takes 158, and all are within 1e-12 of PySCF.

The rest of this entry is the first design. Its code is in [exact-starts/](exact-starts/).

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
