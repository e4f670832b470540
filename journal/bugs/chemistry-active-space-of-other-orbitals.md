# The active space of an FCIDUMP in Kohn-Sham or natural orbitals was not its writer's

State: fixed

**Found by** review of the chemistry inputs, by a model.

**How it showed.** `--active-space` took other orbitals than PySCF's CASCI does: 33 mHa higher for N2 (6, 6) in natural orbitals.

**Cause.** Orbitals were always ranked by the diagonal of Hartree-Fock's Fock matrix, which ranks only its own orbitals.

**Fix.** Where that matrix is not diagonal, the given order holds. A first version still missed 9 of 535 spaces of PySCF's files, for three
reasons. A few orbitals are often grouped by irrep by chance, so that now counts only if it is unlikely. The first orbitals need not be the
lowest determinant, so it is enough that the space holds a low one. And a CASSCF's Fock matrix can be nearly diagonal for another
determinant. Now all 535 are CASCI's own. A file that is sorted by irrep is ranked by the orbital energies that it states.

**What no fix can reach.** If such a file states none, it has lost the order between its irreps. Every way to interleave them gives the same
file, and the energies or occupations that ranked them do not follow from the integrals. The Fock energies are often right, as in earlier
releases, so release 0.3.0 kept them, with a warning. Such a file is now [refused](../stated-not-guessed.md) until `--orbitals` chooses.

Ammonia's sorted natural orbitals, and shuffled ones, still passed for unsorted. The given order now also needs a ranking that confirms it, so some of
the 535 are refused.

Other estimates were tried on closed shells whose true order is known, ranking the filled and the empty orbitals apart. None is reliable, and
the file does not say which kind of orbitals it has. Wrong spaces:

| Ranked by | Of 154 in Kohn-Sham orbitals | Of 157 in natural orbitals |
| --- | --- | --- |
| Fock energies | 11 | 83 |
| The same with half of the exchange | 8 | 93 |
| The same without exchange | 18 | 95 |
| MP2 occupations | 87 | 6 |

**Test.** `tests/chemistry/test_orbital_order.py`
