# Small active spaces without a plan

## Problem

`FciSolver` took 70 to 230 times as long as PySCF on spaces of 12 to 20 qubits, and a CASSCF calls it hundreds of times. Target states
had made it slower still, since it now goes on where release 0.2.0 stopped 0.19 mHa high. These are seconds on one thread of a busy machine,
with the start of processes, by `benchmarks/fci_solver.py`. Versions ran side by side, two to five times each.

| Version | N2 (6, 6) | N2 (10, 10) | Water's geometry, CASSCF(4, 4) |
| --- | --- | --- | --- |
| Release 0.2.0 | 4.1 to 6.5, and wrong | 35 to 44 | 58 to 79 |
| With target states | 16 to 18 | 44 to 53 | 96 to 102 |
| On ranks that are kept between plans, with the changes below | 11.3 to 11.6 | 35 to 39 | 45 |
| **In the calling process** | 1.0 to 1.4 | 4.3 to 8.0 | 2.7 to 4.8 |
| PySCF | 0.07 | 0.3 | 1.3 to 1.7 |

| Where the time went, with target states | N2 (6, 6) | N2 (10, 10) | Water's geometry |
| --- | --- | --- | --- |
| Starting processes | 2.8 | 2.8 | 1.8 |
| Choosing the state, and full CI as a check | 0.1 | 1.7 | 1.0 |
| Steps | 421, of 4 to 20 ms | 255, with 19 s on the rank | 1,519, of 5 ms |
| Rounds: lowering, planning, tables, a fork | 34, of 0.2 to 0.6 s | 23, of 1 s | |
| Runs | 3 | 1 | 140, together 45 s |
| Energies, density matrices and the CI matrix, each with a plan and ranks | 1.0 | 3.0 | 280, together 42 s |

Commits to disk did not matter: a sync takes 0.4 ms here, and the rank works on meanwhile.

## The floor

An excitation turns about a fourteenth as many pairs as there are determinants. A pair needs two loads and two stores at computed
places, about 0.6 ns, and twice that in the adjoint sweep. For N2 (10, 10), 230 steps then take about 1.5 s with H psi. At 12 qubits the arithmetic
is 0.03 s, and the floor is Python: 450 steps of the optimizer at 0.7 ms, and 0.3 s to load compiled code. PySCF needs 12 products with H
where ADAPT-VQE needs 230 gradients, so no simulator of this circuit draws level with it.

## Options

| Option | Numbers |
| --- | --- |
| Keep the ranks, and make rounds cheap | Built, and kept for `solve` and `train`. Starting processes alone takes longer than a fifth of the 12-qubit case |
| Other tiles for small sectors | 1,100 gates and their adjoint on 11,000 amplitudes took 36, 19, 17, 21, 25 and 32 ms with tiles of 12, 14, 15, 16, 17 and 18 qubits, and 26 with one of 20. The planner takes 14 |
| Lists of pairs as a pass of the plan | Not built. A list spans the whole state, so such a run could never go on with a second rank, or a second thread. Its sums of derivatives also cannot have the bits that tiles give |
| Fewer, larger rounds | With 75%, 90% and 97% of the scores in a round, N2 (10, 10) took 284, 191 and 170 steps, with 930, 1,173 and 1,457 angles, and 1.3, 1.2 and 1.1 s. Eight spaces gained 10 to 25% for 40 to 90% more angles. Shorter rounds lost |
| End a second attempt at the usual limits, once it is within the tolerance | It changed 2 of 28 spaces. N2 (6, 6) took 0.3 s instead of 0.7, and ended 0.0016 mHa high instead of 0.0000. Nuclear gradients would pay for that |
| **Lists of pairs in the calling process** | About 4 ms for those gates, and no plan |

The solver's runs have no name, so nobody can resume them, and nothing is lost by not writing them. The price is a second way to apply
an excitation. It shares the optimizer, the pool's model, the selection, the rule that ends a round and each gate's rotation with the ranks. A
test requires both to grow the same circuit. It had no checks for damaged memory until 0.5.0.

Determinants are sorted, so the k-th one that an excitation acts on is paired with the k-th one that it can give, and no index is needed.
A fermionic sign swaps the two members of a pair, which then takes 4 bytes. The limit is where ranks catch up: ammonia without
symmetry, with 44,100 determinants and 18 million pairs, took 25 s and 620 MB this way, and 30 s on a rank of three threads.

## Each change by itself

The totals vary by a third from run to run, so these are the times of the part that changed.

| Change | Part | Before | After | Also helps runs |
| --- | --- | --- | --- | --- |
| The calling process, before all that follows | The three cases | 16, 45, 100 s | 1.1, 6.2, 6.8 s | No |
| Ladder operators expanded in one array | 245 mappings of 8 qubits, profiled | 1.8 s | 0.47 s | Yes |
| No penalty built for a weight of 0 | 140 penalties, profiled | 0.85 s | under 0.07 s | Yes |
| BLAS found once, and kept on one thread | 142 searches for its library | 0.69 s | One search | Yes |
| Exact sums carried in compiled code | 10,500 roundings, profiled | 0.40 s | 0.07 s | Yes |
| Bit sets for the states that a pool's gate acts on | 23 selections | 1.36 s | 0.47 s | Yes |
| Unwanted states from the selected CI's own eigenvectors | 1,024 determinants | 0.22 s | 0.06 s | Yes |
| psi and lam side by side in the adjoint sweep | A pair | 1.9 ns | 1.2 ns | No |
| H by rows | An element | 1.9 ns | 1.3 ns | No |
| A round appends to the lowered start | Planning 900 gates | 0.26 s | 0.08 s | Yes |
| No conjugation by an empty frame | The same, with H's plan remembered | 0.05 s | 0.024 s | Yes |
| What a rotation does to a tile is remembered | Tables of 340 gates | 21 ms | 15 ms | Yes |
| A run takes over its client's idle ranks | A run of 12 steps and an evaluation | 0.42 s | 0.19 s | Yes |

AVX-512's gather and scatter were slower than plain loads: 1.5 ns a pair against 0.9. Interleaving psi and lam for H psi gained nothing.
With BLAS on all cores of a crowded machine, water in 20 qubits once took 29 s, and then 4.5 s on one thread.

## Held-out cases

One run each, in one process, before the last of those changes.

| Case | Release 0.2.0 | Now | PySCF |
| --- | --- | --- | --- |
| CO, triplet O2 and H6, 12 qubits | 10.2, 4.2, 9.2 | 0.65, 0.06, 0.23 | 0.06, 0.02, 0.05 |
| Ammonia, 16 qubits | 14.2 | 1.4 | 0.06 |
| HF and BeH2, 20 qubits | 45, 7.2 | 9.9, 0.39 | 0.23, 0.02 |
| Triplet CH2, CASSCF(6, 6) | 17.6 | 0.70 | 0.3 |
| CO's geometry, CASSCF(6, 6) | 141 | 7.3 | 3.4 to 5.1 |

The last row replaced H2S with CASSCF(4, 4), which took 12 s instead of 235 but ended 13.7 mHa above PySCF. Every one of its solutions was within
0.0005 mHa of full CI. That CASSCF has several minima, and PySCF's own solver ends 18 mHa higher when the atoms start 0.01 Å away.

## Hartree-Fock

Cr2 had stopped needing the search for broken solutions, which took 30 s, when [truncated spaces began to keep their symmetry](finding-symmetry.md#symmetric-or-lowest-hartree-fock).
Two thirds of the 2.5 s that remained were the same integrals, computed for three mean fields. With those shared it takes 1.9 s. FeO's quintet is soft enough to
start the search, and still takes 11 s, of which 7 are 1,500 Fock matrices.
