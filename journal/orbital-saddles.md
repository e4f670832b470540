# Orbitals that symmetry holds at a saddle

**Problem.** Symmetric orbitals relax only within their irreps, so Hartree-Fock's order fixes for good how many active orbitals have each. For water (4, 4) that choice is a saddle, 37 mHa too high.
[The first test](bugs/targets-K131-unasked-point-group-kept.md) is a classical CASSCF with its Hessian. It ends at ten orbitals, and qshard's own spaces begin there.

**Beyond ten orbitals.** MP2's natural occupations tell which irreps correlate most, at any size. They cannot decide alone, since they know only one determinant. So a calculation in the active space must confirm each exchange.
CCSD would do for a closed shell, but not for several states or an open-shell singlet. qshard's selected CI handles every target that `solve` has, so it is the judge. At first it worked in the natural orbitals, as a stand-in for the relaxation.
For several states, their mean occupations are added to MP2's, or the orbitals that only the higher states need would look idle.

We ran both tests on small spaces in 6-31G, and relaxed each result by PySCF's CASSCF. The figures are gains over the unchanged order, in mHa.

| Case | CASSCF and Hessian | MP2's ranking, confirmed | Four likeliest exchanges in each round |
| --- | --- | --- | --- |
| Water (4, 4) | 37.2 | 37.2 | 37.2 |
| H2S (4, 4) | 28.1 | 28.1 | 28.1 |
| Formaldehyde (4, 4) | 32.3 | 32.3 | 32.3 |
| Water (2, 2) | 13.0 | 0 | 13.0 |
| Ethylene (4, 4) | 5.8 | 0 | 1.9 |
| Water (6, 6), B1 | 21.5 | 21.5 | 21.5 |
| Triplet water (4, 5) | 19.0 | 16.4 | 19.0 |
| Triplet formaldehyde (6, 6) | 18.6 | 18.6 | 18.6 |
| Triplet methylene (4, 6) | 0.8 | 0 | 0 |
| Water cation (3, 4) | 6.3 | 2.3 | 6.3 |
| Water cation (7, 8) | 23.4 | 23.4 | 23.4 |
| Water (4, 4), two states | 14.8 | 0 | 14.8 |
| Water (6, 6), two states | 21.6 | 18.2 | 21.6 |
| Water (6, 6), three states | 19.9 | 0 | 0 |
| NH2 (5, 7), two states | 2.0 | 2.0 | 2.0 |
| Formaldehyde (6, 6), two states | 0 | 0 | -5.1 |

Following MP2's ranking alone missed too much, so an orbital is also tried if it has a quarter of its rival's correlation. That has one miss and one loss, both for several states, whose orbitals relax furthest from the natural ones.
In cc-pVDZ on one core that test took 7 s for water (6, 12), 16 s for its cation, 29 s for two states in (8, 12), and 34 s for N2 (10, 16).

**So each trial relaxes (chosen).** The selected CI's density matrices go to the same Newton's method that a run uses, and the two take turns, mostly two or three. Relaxed orbitals have several minima, so each order on the way is relaxed again from the orbitals that the run will start in, and the lowest is kept.
That matters: for triplet formaldehyde the last order gains 26 mHa from the natural orbitals, and the test sees none from the run's. A real run in that order gained 3 mHa, after a long plateau.
So the run now starts in the natural orbitals where only they reach the lowest end (below).

| Case | In natural orbitals | Relaxed |
| --- | --- | --- |
| Formaldehyde (6, 6), two states | -5.1 | 0 |
| Formaldehyde (6, 6), three states | -10.5 | 0 |
| Formaldehyde (4, 4), two states | 6.7 | 10.7 |
| Water (6, 6), three states | 0 | 19.4 |
| H2S (6, 6), three states | 0 | 2.6 |
| Ethylene (4, 4) | 1.9 | 0 |
| Triplet formaldehyde (6, 6) | 18.4 | 0 |

The other eleven of 18 cases were the same, and none ended above the unchanged order. In spaces this small the selected CI is exact. In large ones its error remains, which the margin of 1 mHa must cover.
Water (6, 12) now takes 27 s of processor time, measured on an overloaded machine. The larger spaces were not timed again.

**Starting where the test did.** The natural orbitals are turned only among the filled and among the empty ones, so they keep Hartree-Fock's determinant and energy, which relaxed orbitals would not.
The same command finds the turn again from the run's stored coefficients, so other signs do no harm. Any two sets of orbitals are related by some turn, so a note also holds how much of the source's active space it kept, which tells another choice of orbitals.
With that safe, bolder trials lose nothing: eight in a round, down to a fiftieth of the rival's correlation. They take up to twice as long. Gains in mHa, by PySCF's CASSCF from the chosen orbitals:

| Case | CASSCF and Hessian | Before | From natural orbitals | And bolder |
| --- | --- | --- | --- | --- |
| Triplet formaldehyde (6, 6) | 18.4 | 0 | 26.3 | 26.3 |
| Ethylene (4, 4) | 5.8 | 0 | 1.9 | 5.8 |
| Triplet methylene (4, 6) | 0.8 | 0 | 0 | 0 |

Five other cases were the same in all columns. Methylene's gain is within the margin of 1 mHa.

**A wrong guess.** Each irrep's natural orbitals first took its places in rising order of correlation. The energies were right, but the run then set out without N2's own pi* orbitals. The most correlated now take the places nearest to the Fermi level.

**The lowest symmetric solution is kept**, also if it is itself a saddle towards broken symmetry. The first test fell back to the given order there, which left water (2, 2) 13 mHa higher for no gain.

**Whose choice the irreps are.** A solved mean field with `symmetry=True`, `ORBSYM` and a determinant say which orbitals are meant, and PySCF would keep them too. An irrep says only which state is meant, so the trials hold it, and the orbitals may change.
