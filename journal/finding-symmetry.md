# Finding a circuit's symmetry, and keeping a molecule's

## Problem

[One irrep](irrep-format.md) takes up to 8 times less memory, but only if every gate keeps it. Three places each ran their own
elimination over GF(2): a molecule's allowed excitations, the filter for noise in an operator, and pair passes. None chose the storage.
And our own circuits often had less symmetry than their molecule.

## One finder

`model/symmetry.py` takes flips and returns parities. The three callers kept their thresholds, because they answer different questions:
which integrals deserve a gate (1e-7 of the largest), which terms change no result (1e-10), and which are exactly zero. Storage has
no threshold at all: a rotation's flip counts whatever its angle, and a constant matrix by its exact non-zeros. `ORBSYM` was rejected as a source,
since `kupccgsd` breaks it on purpose and a wrong label would silently drop amplitudes.

The labels are brought to echelon form, after the counts' own parities have cleared each side's lowest qubit. So they do not depend on the
order of the gates, and a molecule's spins get equal ones.

## Which subgroup

A row is padded to the longest of any label. So a parity of row qubits alone saves nothing, however much it halves the states. Parities are added one at a time,
each the sum that leaves the least padded size. A circuit of pair moves keeps one parity for each orbital, and each alone is lopsided, so sums are sampled.
`auto` stops at the first that saves less than 1.4 times. That factor is a judgement.

Milliseconds for a committed step of `uccsd` on one core of a busy machine, with the first labelled kernels. Two rounds differed by up to a half.

| Orbitals, electrons | Determinants | Order | Sector | Irrep |
| --- | --- | --- | --- | --- |
| N2, 8, 5+5 | 3,136 | 8 | 3.6 | 3.3 |
| N2, 10, 5+5 | 63,504 | 8 | 11.4, 7.3 | 9.7, 8.5 |
| N2, 12, 5+5 | 627,264 | 8 | 54, 98 | 37, 44 |
| Cr2, 12, 6+6 | 853,776 | 8 | 347 | 175 |
| A crooked H12, doubles alone | 853,776 | 2 | 236, 173 | 138, 135 |
| N2, 16, 4+4 (25% ones) | 3.3 million | 8 | 248 | 160 |
| N2, 19, 4+4 (21%) | 15 million | 8 | 1,008 | 1,363 |
| N2, 16, 3+3 (19%) | 313,600 | 8 | 24 | 40 |
| N2, 22, 3+3 (14%) | 2.4 million | 8 | 169, 116 | 468, 389 |

We had expected size alone to decide. But a dilute sector has pair passes, which already skip the zeros, and labelled plans have none. So the trivial group stays below
2^18 determinants, and below 2^27 (a gibibyte a vector) if under 22% of the qubits are ones. Above that memory wins, at a cost in time that we did not measure.
Planning both and comparing forecasts was the other option. It doubles the planning time, and would make the memory depend on the number of ranks, which the search
for the fewest machines assumes it does not.

H12 keeps a parity that its Hamiltonian does not. We feared for the variance, which then needs the other irrep. It took 1.5 to 1.9 s against 1.1, so such parities are taken,
and only lose ties.

## Splits

The stage search needed two things: reach counted within the irrep, and the labels' parities known as stored, so that they are not counted as a saving twice.
With those, Cr2 in 38 qubits sends 130 GB a step on 16 ranks, where its sector sends 136 after the wire has squeezed out the zeros. Both are counted, not measured.

The rough estimate that picks the splits to plan was wrong with labels. It knows neither padding nor direct exchanges, and dropped splits of the rows alone.
The best of those is now always planned. Costs are the placement's estimates, in core-seconds.

| Workload, ranks | Before: bits, GB, cost | After |
| --- | --- | --- |
| Cr2 in 38 qubits, 64 | 3 + 3, 269, 44.1 | 6 + 0, 196, 32.0 |
| Cr2 in 44 qubits, 512 | 5 + 4, 14,450, 307 | 9 + 0, 12,019, 281 |
| Water in 38 qubits, 16 | 4 + 4, 7.1, 5.8 | 8 + 0, 5.4, 3.4 |

## Where our circuits lost the group

| Input | Order before | After | Cause |
| --- | --- | --- | --- |
| N2 at 1.6 and 2.2 Å, Cr2 | 1 | 8 | The lowest Hartree-Fock solution breaks it |
| Ammonia with six decimals | 1 | 2 | PySCF chose a mirror plane that holds only to 1e-6, and we discarded its orbitals |
| H6 ring from a plain mean field, CCSD amplitudes | 2 | 4 | Any amplitude above 1e-10 got a gate, allowed or not |
| ADAPT-VQE along N2's curve, with warm starts | 4 | 8 | An active orbital changed its irrep, and the old gates on it stayed |
| Methane as a `Mole` | | 4 | Degenerate orbitals mixed at random, which leaves a plain mean field order 1 |
| `FciSolver` with natural orbitals | | kept | The rotation went through neighbours of other irreps |

For rounded geometries we first meant to move the atoms onto the symmetry. But the energy must be that of the user's geometry. So the nearly adapted orbitals
are orthonormalised instead. The Hamiltonian keeps its forbidden terms of 1e-6, and only the circuit ignores them, which costs their square.

A mean field that has been run keeps its orbitals, since circuits and density matrices from other programs refer to them. It gets a hint.

## Symmetric or lowest Hartree-Fock

[The search for the lowest solution](molecule-inputs.md#the-lowest-hartree-fock-solution) assumed that a lower reference is a better one. We trained from both, on every
geometry that we tried where they differ. Energies are in mHa. Differences are symmetric minus broken. Errors are against full CI in the same orbitals,
broken / symmetric, with the parameters in brackets. Each is one `solve` with default settings.

| Molecule, basis, active space | Hartree-Fock | Full CI | `uccsd` error | `uccsd` energy | `adapt` error |
| --- | --- | --- | --- | --- | --- |
| H5 chain, 4 Å, sto-3g, (5, 5) | 0 | 0.0 | 0.0 (54) / 0.0 (28) | 0.0 | 0.01 (43) / 0.02 (20) |
| NO, 2.0 Å, 6-31g, (7, 6) | 9 | -1.0 | 1.6 (27) / 1.7 (27) | -1.0 | 0.07 (66) / 0.05 (97) |
| N2, 1.6 Å, 6-31g, (6, 6) | 20 | -12.1 | 2.3 (117) / 2.2 (27) | -12.1 | 0.15 (164) / 0.31 (35) |
| H4 square, radius 3 Å, sto-3g, (4, 4) | 36 | 0.0 | 0.0 (18) / 0.0 (6) | 0.0 | 0.01 (10) / 0.00 (13) |
| H4 square, radius 0.9 Å, 6-31g, (4, 8) | 40 | 0.0 | 3.7 (102) / 3.8 (50) | +0.1 | 0.02 (139) / 0.02 (189) |
| N2, 1.6 Å, sto-3g, (10, 8) | 41 | 0.0 | 3.9 (315) / 4.0 (53) | +0.1 | 0.18 (608) / 0.20 (124) |
| C2, 2.2 Å, sto-3g, (8, 8) | 48 | 0.0 | 1.6 (360) / 1.5 (50) | -0.1 | 0.82 (140) / 0.10 (237) |
| H8 ring, radius 2 Å, sto-3g, (8, 8) | 50 | 0.0 | 17.6 (184) / 18.3 (92) | +0.7 | 0.41 (1208) / 0.54 (707) |
| H8 ring, radius 4 Å, sto-3g, (8, 8) | 51 | 0.0 | 25.5 (194) / 2.8 (92) | -22.7 | 2.72 (296) / 0.98 (278) |
| O2, 1.5 Å, 6-31g, (8, 6) | 60 | -2.9 | 3.9 (68) / 3.8 (10) | -3.0 | 0.00 (47) / 0.00 (25) |
| P2, 3.0 Å, 6-31g, (6, 6) | 66 | -10.5 | 2.2 (117) / 2.3 (27) | -10.4 | 0.07 (183) / 0.22 (66) |
| H4 square, radius 2 Å, sto-3g, (4, 4) | 66 | 0.0 | 0.5 (14) / 2.5 (6) | +2.1 | 0.66 (11) / 0.00 (18) |
| S2, 2.8 Å, 6-31g, (8, 6) | 73 | -0.6 | 4.4 (68) / 7.0 (10) | +2.0 | 0.00 (44) / 0.00 (17) |
| Acetylene, C-C 2 Å, sto-3g, (6, 6) | 96 | 0.4 | 1.7 (117) / 1.8 (27) | +0.5 | 0.09 (216) / 0.10 (50) |
| Cr2, 1.5 Å, def2-svp, (12, 12) | 137 | -68.2 | 1.1 (1818) / 4.9 (232) | -64.4 |  |
| O2, 1.8 Å, 6-31g, (8, 6) | 138 | -20.6 | 13.6 (68) / 12.0 (10) | -22.2 | 0.02 (36) / 0.00 (17) |
| N2, 2.0 Å, cc-pvdz, (10, 10) | 138 | -24.1 | 9.5 (875) / 9.3 (113) | -24.3 |  |
| N2, 2.0 Å, 6-31g, (6, 6) | 139 | -31.3 | 3.3 (117) / 2.8 (27) | -31.8 | 0.24 (194) / 0.12 (72) |
| N2, 1.9 Å, sto-3g, (10, 8) | 160 | 0.0 | 6.0 (267) / 5.0 (53) | -1.0 | 0.11 (431) / 0.34 (210) |
| N2, 2.15 Å, 6-31g, (6, 6) | 179 | -34.9 | 22.9 (117) / 5.6 (27) | -52.1 | 0.17 (118) / 0.10 (61) |
| C2, 2.8 Å, sto-3g, (8, 8) | 206 | 0.0 | 3.1 (360) / 3.2 (50) | 0.0 | 0.21 (138) / 0.19 (103) |
| N2, 2.05 Å, sto-3g, (10, 8) | 212 | 0.0 | 3.6 (315) / 8.8 (53) | +5.2 | 0.15 (325) / 0.17 (202) |
| O2, 2.0 Å, 6-31g, (8, 6) | 212 | -17.0 | 6.5 (68) / 15.8 (10) | -7.7 | 0.00 (38) / 0.00 (22) |
| N2, 2.3 Å, 6-31g, (6, 6) | 214 | -37.0 | 8.6 (117) / 9.0 (27) | -36.6 | 0.06 (248) / 0.22 (61) |
| N2, 2.5 Å, 6-31g, (6, 6) | 252 | -38.3 | 3.3 (117) / 12.9 (27) | -28.7 | 0.11 (197) / 0.16 (57) |
| N2, 2.2 Å, sto-3g, (10, 8) | 255 | 0.0 | 2.3 (177) / 13.2 (53) | +11.0 | 0.11 (271) / 0.13 (128) |
| Cr2, 1.68 Å, def2-svp, (12, 12) | 257 | -7.1 | 1.6 (1818) / 1.6 (232) | -7.1 |  |
| N2, 3.5 Å, 6-31g, (6, 6) | 350 | -38.4 | 0.7 (111) / 19.8 (27) | -19.3 | 0.09 (141) / 0.03 (59) |
| O2, 2.5 Å, 6-31g, (8, 6) | 350 | -12.8 | 0.1 (68) / 30.0 (10) | +17.1 | 0.02 (19) / 0.00 (24) |

Broken orbitals make a worse active space wherever it leaves out empty orbitals, by up to 68 mHa. Acetylene is the exception, by 0.4. ADAPT-VQE is as accurate from either.
Only `uccsd` near dissociation gains from breaking.

| Rule | Cases whose `uccsd` energy is over 2.1 mHa above the better one | Other cost |
| --- | --- | --- |
| Always the lowest | 14, by up to 64 | No group for Cr2 or stretched N2 |
| Always symmetric | 3, by up to 17 | |
| Symmetric if within 0.2 hartree | 5, by up to 37 | Cr2 at 1.68 Å loses its group, and a curve has a step of 35 mHa |
| That, and always for a truncated space | 1: O2 at 2.5 Å, by 17 | A square H4 gets a higher reference than PySCF and release 0.2.0 give it |
| That, but with all empty orbitals never above PySCF's own solution (chosen) | 2: also the wider H8 ring, by 23 | The squares and rings keep only a subgroup |

The limit of 0.2 was chosen on these cases and has no test set. For a truncated space, the search for broken solutions is skipped if DIIS is symmetric: Cr2 loads in 2.5 s instead of 26.

Not done: a broken solution often keeps a subgroup, but in an arbitrary orientation and with noise of 1e-6, so it counts as order 1.
