# Chemists' inputs: stated or refused

## Problem

Release 0.3.0 took values from prose and from estimates. Each fix of one such guess had caused or left the next: the patterns for XYZ
comments grew from 8 to 19. Independent tests, by a model, still found these.

| Input | Result |
| --- | --- |
| Water in ångström, "converted from coord (bohr)" | Read in bohr, 1.7 hartree off |
| BeH2, "formal charge +2 on Be" | The dication, 1.3 hartree off |
| CH2, `charge=0 spin=3` | The singlet, with a warning |
| An active space of natural or Kohn-Sham orbitals, sorted by irrep | 59 of 234 files wrong |
| PySCF's FCIDUMP of the ²A1 water cation | The ground state, 85 mHa too low |
| A CASCI with `state_specific_(1)` | The ground state |
| OpenFermion's `MolecularData` with a geometry as text | No electrons |

## Comments

| Option | Outcome |
| --- | --- |
| Better patterns that read prose | The history above. A miss is a wrong value |
| Ignore all prose | "in bohr" is then read in ångström, in silence |
| Refuse every comment with a word of units | It refuses "E = -76.4 a.u.", which many programs write |
| Keys give values, and prose can only refuse | Chosen. A needless match costs one option |

`xyz_comment.py` reads keys, and `remarks.py` refuses. Two things were less plain than expected. A key can be prose too ("formal charge=+2",
"Fe charge=2", "the metal's charge: 2"), so a pair counts only where it stands by itself. And a pattern for any word that ends in "cation" refused
"publication". The same check covers `#` remarks and lines after the atoms, which were dropped unread.

An independent test, by a model, then tried about 200 comments. Some 20 sentences still set a value ("previously units=bohr", "lithium charge=+1"), so a
pair's whole clause is now looked at. Reading keys only from comments with no prose was not chosen: it refuses "hydroxide charge=-1".

What remains: the words are English, and names such as "sulfate" are not known to mean a charge.

## The order of orbitals

Every estimate is now refused, also where it agrees with the given order. To see whether that was the whole kind, 119 active spaces of
ten molecules in STO-3G and 6-31G were taken from files in three orders: as given, sorted by irrep, and sorted within the filled and
the empty orbitals. It was not. In STO-3G the third order was taken for chance, since its probability was above 5%, and for H2O, N2 and CO
alone 31 spaces were wrong in silence. Now any order that a sort can have made counts as sorted.

| Orbitals | As given | By irrep | By irrep, filled first |
| --- | --- | --- | --- |
| Hartree-Fock, with or without density fitting | 119 right | 119 right | 119 right |
| B3LYP | 106 right, 13 refused | 1 right, 118 refused | 1 right, 118 refused |
| MP2 natural | 119 right | 4 right, 115 refused | 4 right, 115 refused |

The price is the 13 refusals, of files that are the same as sorted ones.
[Better estimates](bugs/chemistry-active-space-of-other-orbitals.md) had failed before.

That was still not the whole kind. Writers sort by an Abelian subgroup, while the integrals show the full group, whose irreps then interleave: σ and δ are both a1.
Of 268 spaces in B3LYP and natural orbitals (STO-3G, 6-31G and cc-pVDZ):

| An order counts as sorted if | As given: refused | By irrep: wrong | Filled first: wrong |
| --- | --- | --- | --- |
| Each irrep is in one piece | 23 | 47 | 114 |
| Also if some irreps precede all others in the whole file | 34 | 0 | 57 |
| **They do so in the file, or in both shells** | 56 | 0 | 12 |

Of the 56 refusals, 50 are in STO-3G. The 12 are all of ammonia's natural orbitals, whose degenerate pairs probably mix the irreps that they were sorted by.

So seeing no sort is no longer enough: a ranking from the integrals must confirm the given order at both ends of the space. The rules were compared on
12 molecules in three bases, with B3LYP, PBE, natural, CASSCF and localised orbitals: 1,465 spaces as given, and each in two sorted and two random orders.

| The given order holds if | As given: refused | Reordered: wrong |
| --- | --- | --- |
| No sort is seen | 216 | 1,300 |
| Fock energies or MP2 occupations agree | 411 | 186 |
| Both agree | 1,059 | 19 |
| The one whose matrix is nearer to diagonal agrees | 467 | 67 |
| That, and no sort is seen | 631 | 9 |
| **That, by a gap that grows with the matrix's distance from diagonal** | 707 | 0 |

The hope that rankings could replace the search for a sort was wrong: with few orbitals, a sort often is the order of both rankings. Three more gaps
showed, and were closed. Equal levels passed for degenerate partners, which are now known by their one-electron energies. A matrix far from
diagonal confirmed a shuffle. And the CASSCF of stretched N2 in STO-3G passed for density-fitted Hartree-Fock, since symmetry leaves it little to mix.

No ranking knows a CASSCF's own space. [A fit of its density](stated-not-guessed/casscf_fit.py) was built to recognise it, and dropped: with it 21 of 50 such spaces were accepted, but
32 others were wrong, probably because degenerate orbitals repeat its equations. The refusal prints the list for `--orbitals` instead.

[The survey](stated-not-guessed/survey.py) of the final code has six more molecules:

| Orbitals | As given: right | Refused | Reordered: right | Refused | Wrong |
| --- | --- | --- | --- | --- | --- |
| Hartree-Fock | 437 | 0 | 1,748 | 0 | 0 |
| With density fitting | 437 | 0 | 1,668 | 80 | 0 |
| Kohn-Sham | 630 | 244 | 2 | 3,494 | 0 |
| MP2 natural | 389 | 48 | 16 | 1,732 | 0 |
| CASSCF, its own space | 6 | 44 | 0 | 200 | 0 |
| CASSCF, other spaces | 90 | 291 | 0 | 1,524 | 0 |
| Localised | 1 | 436 | 1 | 1,747 | 0 |

This is evidence and no proof. A file that was shuffled into just the order of a clear ranking is the same as one that was written so.

`--orbitals` had a guess of its own: a search chose the frozen orbitals. For stretched N2 and C2, 12 of 252 lists got another core than the writer's, up to
0.32 hartree off. In each, one exchange of two orbitals gave another core within 0.16 hartree. Within 0.25, `--frozen` is now required. That also refuses up to 100 of
327 right guesses, in a set with many stretched bonds. Requiring it always would have refused them all.

## ISYM and roots

| Option | Outcome |
| --- | --- |
| Refuse when the source is loaded | It stops `train` and `evaluate`, which need only the Hamiltonian, and stored runs |
| Refuse when a target is solved for | Chosen. `ISYM=1` is refused only if its two readings give different energies |

PySCF's default numbering, from 0, had the same two readings and gave no warning at all. Refusing its closed shells too was tried twice, and undone: an
active space of C2's Hartree-Fock file asks for no state, and its lowest singlet is not totally symmetric. The two cases can be told apart, though. A file that is solved whole may be a
symmetric CASCI's, and is refused if its readings differ. No writer solved a smaller space that is cut from it, so for a closed shell that meant the lowest state, until [it was refused too](bugs/inputs-K127-isym-of-smaller-space.md).

The number of roots is a field of the molecule and not of its
target, since `determinants=cas.ci` replaces the target, and training would then fall to the ground state.

## The other warnings

An `ISYM` above 1 that cannot be applied, and indices that may be orbitals or spinors, were guesses too, and are refused. These stay warnings,
since the value is that of the source as given: unconverged orbitals, a CAS object in vacuum, a missing core potential, rounding in integrals, and a
repeated header key, of which Fortran too takes the last.
