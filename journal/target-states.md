# Reaching the wanted state, and knowing it

## Problem

Release 0.2.0 started every circuit from the determinant of lowest energy, and called a run converged when its optimizer
stopped. Each part of that failed, mostly in silence.

| Case | What happened | Why |
| --- | --- | --- |
| C2, 6 electrons in 6 orbitals | A triplet, 26 mHa high | The lowest determinant has another irrep than the lowest state, and no gate leaves an irrep |
| The Δ state of BH | The Σ state | Both are A1 in C2v, which is all that the gates keep |
| N2 at 1.1 Å | 0.19 mHa high | All of the pool's slopes nearly vanish there |
| Singlet CH2, the 2A1 water cation | A printed error of 47 and 90 mHa | The exact energy was that of another spin or irrep |
| A scan with `uccsd` | 1 mHa high | The first geometry's symmetry had removed excitations |

The variance cannot find the first two, since it is zero in every eigenstate. Something has to know where the other states are.

## What finds the state

| Option | Why, or why not |
| --- | --- |
| Prefer the closed shell, or the mean field's determinant | An FCIDUMP and a CASSCF step have no mean field, and O2 with equal spins needs the triplet. Not built |
| Train in every spin and irrep | 8 irreps times 4 spins, at seconds to hours each. It also misses symmetries that no label shows. Not built |
| Full CI | It settles small spaces, but they are not what the simulator is for. Kept as a check up to 100,000 determinants |
| **A selected CI in each spin and irrep** | Its work is bounded at any size. It also gives a start, an upper bound, the gaps, and the energy of the state that a penalty must raise |

It reads its matrix elements from the Pauli sum. So unrestricted and complex integrals, S² and Lz needed no code of their own, and
PySCF is not needed. Each spin is solved at Sz = S, where a triplet is one determinant, and `mc.ci` is lowered afterwards.
Choosing a state took 2 to 8 s for three molecules of 38 qubits, and 12 to 16 s for a stretched H18, on one core of a busy machine.

We guessed that a second-order correction on 64 determinants would be enough to rule a symmetry out. It gave the one silent error
on the tuning set: the singlet of Cr2 was put 70 mHa too high, and a triplet won by 12.8 mHa. Since then a symmetry that fits
the budget is always solved whole. The others keep growing while they are within half their correlation energy of the best. And
a lower spin gets a margin against a higher one, which few determinants describe far better.

## Angular momentum

Orbitals of definite Lz would make the gates keep it. But PySCF wants the real component, whose density matrices need terms between
+Λ and -Λ. A penalty linear in Lz² holds only a state on the lower convex hull of energy against Λ². So Λ = 0 and 1 take Lz², and
higher ones (Lz² - Λ²)², which acts on four electrons but only in the degenerate orbitals. The partners and signs of those orbitals are
found from the integrals, since an eigensolver may flip either one. PySCF holds Λ by its start alone: asked for E2gx of N2, it
returned the ground state.

## Plateaus and local minima

Some states are stationary for every single and double excitation, and lack only higher ones.

| Case | Error in mHa | What helped |
| --- | --- | --- |
| N2 (6, 6), with symmetry | 0.19 | A limit on the gain 30 times smaller, with the two spins unpaired |
| The same without symmetry | 0.19 | 900 times smaller |
| Square H4 by `solve` | 8.6 | Starts of weight 0.8, 0.95, 0.99 and 0.999 gave 8.6, 0.02, 8.6 and 8.6, so a closer start is luck. Going on past the limits while above the selected CI's energy gave 0.0001 |
| The π space of C2H2 | 0.34 | Neither tighter limits nor a closer start. 64 random excitations with angles of about 0.05 gave 0.00001 |

We did not build the circuit from the CI vector to the end. That would always pass on small spaces, and say nothing about large ones.

## The yardstick

Full CI projects on the target, where a penalty would need a weight. A projection on the spin is a product of several S-S+, so the
irrep is masked first, and the spin is projected only if the result is impure. N2 (10, 11) takes 1.6 s, as before.

## The check

`benchmarks/target_states.py` compares `FciSolver` with PySCF. The constants were chosen on 28 active spaces, and the held-out
ones were written before any of them was run.

| Run | Within 0.1 mHa | Said so | Wrong in silence | Unfinished |
| --- | --- | --- | --- | --- |
| Tuning, first version | 27 | 0 | 1 | 0 |
| Tuning, a selected CI of 128 determinants | 27 | 1 | 0 | 0 |
| **Held out, first run** | 48 | 1 | 0 | 1 |
| Held out, after the two changes below | 50 | 0 | 0 | 0 |
| **Second held-out set, first run** | 24 | 0 | 0 | 0 |
| Held out, 256 determinants and no full CI | 49 | 0 | 0 | 1 |

The first held-out run had no full CI in the solver, and showed two weaknesses. C2H2 ended in the local minimum above. And the variance
over a small gap asks for far too much: VO went on to 5,653 angles and an error of 0.0004 mHa, and TiO had 11,000 angles when we stopped
it after ten minutes. With full CI as the check they take 2,377 and 2,134. Above 100,000 determinants that cost remains, as the last row shows, where TiO was
stopped again. CO (10, 10) needs 7,195 angles either way. Both changes were
made after seeing the held-out set, so a second one was written.

PySCF's default answer was not always the lowest state. In 7 of the 74 held-out spaces its Davidson method stayed 1.5 to 30 mHa high, near
its start. The check therefore also starts PySCF from a random vector, and for linear molecules measures Lz in 16 roots. `FciSolver`
gives the lowest state there, and does not imitate the miss.

## A trap in stored runs

`solve` hashes its notes into a run's recipe. MessagePack's header for a struct changed once the notes had more than 15 fields, even
though the new ones were omitted, and every stored run refused its own command. The stored runs in `tests/compat` found it.
