# Keeping what a molecule's source means

## Problem

The first release reduced every PySCF object to "restricted orbitals and CASCI's integrals", and tidied
the orbitals on the way. Comparisons with PySCF and ffsim showed what that lost:

| Input | Right | Got | Cause |
| --- | --- | --- | --- |
| An ffsim circuit with its own mean field, LiH | -7.881404 | -7.860409 | We fixed the orbitals' signs |
| HCl in LANL2DZ | -15.2848 | -103.9315 | No core potential |
| Water in PCM | -75.998752 | -75.982608 | CASCI ignores a mean field's solvent |
| A periodic cell | -2.01 | -4.62 | Treated as a molecule |
| He over Lz orbitals | -2.887595 | -2.899045 | Eightfold symmetry was assumed |
| Hubbard dimer, `uccsd` | -1 | -0.666667 | Excitations with no MP2 amplitude were dropped |
| N2 (6, 6), four layers of `kupccgsd`, error | under 2 mHa | 46.8 mHa | Symmetry-breaking singles were dropped |

## Mean fields: ask the object, then check

A list of known wrappers would always be one short. Instead the object's own `get_hcore`, `energy_nuc`,
`get_jk` and integrals make the Hamiltonian, and for Hartree-Fock the determinant's energy is compared
with the object's `energy_tot`. An unknown term then becomes a refusal. Three known terms lie outside those
methods and are added by hand: the solvent, the Ewald exchange correction and dispersion.

A solvent's energy is quadratic in the density, so no Hamiltonian holds it. We linearise it about the
given density, as PySCF does for coupled cluster. Refusing was the other option, but the fixed field is what
chemists use after Hartree-Fock.

We guessed that a CAS object's `get_h1eff` and `get_h2eff` are always its Hamiltonian. With
`approx_hessian` the first uses fitted integrals that the energy does not, 6.5e-6 hartree apart for water.

## Symmetry in the SCF

Forcing the full point group fails for a partly filled degenerate shell (OH, NO, singlet O2). Dropping
symmetry altogether would let degenerate orbitals point anywhere, and the integrals that should vanish
would no longer do so. So both are solved, and the symmetric one is kept unless it is higher by 1e-7. That
doubles the SCF's time. Where the symmetric solution is kept, the integrals are those of the first release.

## The lowest Hartree-Fock solution

For H4 at 5 Å, DIIS does not converge, and the second-order solver went on from its last iterate to an ionic
saddle point at -0.494, where the bonding pairs give -1.198. That determinant is nearly an eigenstate, so training
stopped at once. A failure of DIIS is not the only sign: it converges for H5 at 6 Å, 0.77 hartree too high, and
for N2 at 2 Å, 0.20 too high. So every solution's orbital Hessian is analysed, from a seeded random vector, since
PySCF's own analysis starts from the gradient's nonzero elements.

We compared with the best of 8 second-order runs from random orbitals, on 44 geometries (chains and rings of
hydrogen, water and seven diatomic molecules, out to 4 or 6 Å).

| Method | Result |
| --- | --- |
| Follow instabilities, from DIIS's result, the bare nuclei's orbitals and 6 random mixtures | As low or lower for 43. H8 at 4.6 Å is 1.4 mHa high, at a true minimum: each way to pair distant atoms is one |
| Also start from the `minao` and `atom` guesses | H8 is right, but only with `atom`, which warns of a deprecation in PySCF and has no reason to pair neighbours |
| Instead of `atom`, fill the frontier orbitals of least kinetic energy (chosen) | At or below the neighbours' pairs for all 25 chains of 4 to 12 atoms, 3.3 to 7 Å apart |

One of those chains made LAPACK fail inside DIIS, which is now taken as a failure to converge. A solution with no
curvature below 0.2 skips the search and keeps its bits. Seconds for `load_molecule`, one run each on a busy machine:

| Molecule | Before | After | Energy |
| --- | --- | --- | --- |
| Water, cc-pVDZ | 0.8 | 1.2 | the same |
| Benzene, 6-31G | 2.4 | 2.8 | the same |
| FeO quintet, def2-SVP | 2.7 | 16.7 | the same |
| Cr2, def2-SVP | 1.8 | 30.4 | 0.257 hartree lower |

The lowest solution can break the point group, which costs the state its label and the circuit its sparsity. We
had not expected that at equilibrium, but triplet O2 gains 0.7 mHa by it and C2 4.7 mHa at 1.2 Å. Always keeping
the symmetry would leave stretched N2 0.4 hartree high. So a symmetric solution that DIIS reaches is kept while
it is within 10 mHa. The price is a step of that size in the reference energy along a curve. Later measurements
[changed this rule](finding-symmetry.md#symmetric-or-lowest-hartree-fock).

## AVAS and core potentials

PySCF numbers an atom's shells from the end of its core potential, but fills them from MINAO, whatever that
holds. With LANL2DZ, "Cl 3p" was thus the 2p shell, and the lone pairs were frozen. Beyond krypton MINAO has
its own core, so an all-electron basis has the opposite fault. Switching the potential off for the projection would
mend only the first. Instead each atom gets the shells outside its own core, from ANO-RCC where MINAO lacks them.
Comparing every shell with ANO-RCC's, for H to Rn in four bases, showed one more fault: MINAO's d function for Y, Zr,
Nb, Hf and Ta is a correlating function, with an overlap of about 0.3 with the valence shell. They use ANO-RCC too.

## What an index of an FCIDUMP holds

Block2's header is the same for complex orbitals and for spinors. Read as orbitals, H4's spinors gave -2.327
for -2.216. Refusing every such file would shut out k-points and Lz orbitals, so the integrals decide. A charge
density does not act on spin, so the potential of a random density has doubly degenerate levels over spinors, in
any basis. That is exact for Kramers pairs and for a whole basis. A truncated space of an open shell pairs up only
roughly, so a second test looks for two indices with almost one density and no exchange. Its threshold of 2% is a
judgement: for two p orbitals the measure is about 20%. A model with equal repulsions and no exchange passes both
tests over orbitals, and is left to `TREL`.

DIRAC's spin-free files omit the records between opposite spins. A block with no record is copied from the alpha
one only if all given blocks agree, and one explicit zero record keeps a block empty.

## Lz orbitals

Rotating them to real orbitals would give the right full-CI energy with no other change, but the qubits
would no longer be the user's orbitals. The Jordan-Wigner mapping never needed more than fourfold symmetry,
so `Molecule` now allows it. We do not infer it from the records: integrals in physicists' order have the
same four symmetries, and would be read as something else in silence. The header must say so.

A file with no constant is refused, since one that lost its last line looks the same.

## Which excitations are allowed

A vanishing amplitude is not a symmetry. The integrals that do not vanish span a space of occupation flips
over GF(2), and `uccsd` keeps every excitation in that span. That sees only Abelian symmetry, so atoms and
linear molecules get some excitations that their full group forbids:

| Molecule | Parameters by amplitude | By symmetry |
| --- | --- | --- |
| LiH, STO-3G | 34 | 34 |
| Water, cc-pVDZ, 19 orbitals | 1,910 | 1,910 |
| N2, cc-pVDZ, 19 orbitals | 874 | 938 |
| Be, cc-pVDZ | 82 | 120 |

For `kupccgsd` the same rule would be wrong. Its singles rotate orbitals between layers, and the rotations
that break symmetry are what lets pair moves correlate the two pi shells. With all of them N2 ends 0.75 mHa
above full CI.

## Full CI

Lanczos from a random start, with NumPy over whole vectors, took 4.4 s for water's 44,100 determinants, and
48 s for 245,025. Davidson's method with a compiled Knowles-Handy product takes 0.25 s and 3.1 s, on one
thread of a busy machine, where PySCF takes 1.5 s for the larger. Starting from the lowest determinant
would save iterations, but finds the lowest state of that determinant's symmetry only. The start stays random,
weighted to low determinants.
