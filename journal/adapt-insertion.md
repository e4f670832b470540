# ADAPT-VQE inserts its gates, and estimates its pool

## Problem

Each round appended its generators, so each needed its own tour of the qubits. A circuit of 1,200 angles on 14 hydrogens
(28 qubits) had 99 forward and 139 adjoint passes, and its sweeps took four fifths of a step. For water in 32 qubits
the steps were not even the worst: measuring the pool took 22 s of 45.

A new gate has the angle 0, so it may stand anywhere. The floor for the sweeps is then the same gates in a free order.

## What is stored

We store the order (`Growth.layers`), and not the ends of the rounds from which a rule would derive it. The rule can
then change without a new format, and may use the state. Parameters stay in the order of choice, so the optimizer's
vectors still grow at their end. A run without `layers` appends, as it always did.

The rule keeps no tree either. It cuts a layer into runs again each time, greedily. Sorting all gates anew, which would
change the state, is forecast only 3% quicker for the hydrogens, and 11% for water (with runs that avoid a quarter).

`--replan` lowered the grown circuit as one, and later rounds could only follow it. Now it plans the start, and grows
that plan as a round does.

## Which layer

Steps to 1.6 mHa, with the fermionic pool, in the calling process. These are the cases that we tuned on.
[adapt/insertion_rules.py](adapt/insertion_rules.py) has the variants.

| Rule | H8 2 Å | H8 1.5 | H10 1 | H10 1.5 | N2 1.1 | N2 1.5 | N2 2 | Water | Stretched water | Hubbard | On sites |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Append | 77 | 32 | 15 | 55 | 9 | 22 | 47 | 9 | 12 | 39 | 99 |
| First layer, repeats later | 72 | 35 | 17 | 60 | 9 | 19 | 51 | 9 | 10 | 53 | 108 |
| The same with true slopes | 74 | 34 | 17 | 60 | 9 | 22 | 55 | 9 | 12 | 54 | 103 |
| Those that act on little go second | 74 | 31 | 15 | 53 | 9 | 24 | 58 | 9 | 11 | 52 | 108 |
| The same with true slopes | 78 | 29 | 15 | 55 | 9 | 23 | 44 | 9 | 12 | 51 | 93 |
| Singles go second too | 75 | 30 | 15 | 49 | 9 | 20 | 39 | 9 | 11 | 53 | 90 |
| **With the nesting below** | 63 | 29 | 15 | 52 | 9 | 22 | 43 | 9 | 11 | 50 | 81 |

We guessed that the harm would come from the slopes, which are measured at the circuit's end. But true ones gained
little, and would cost a step in each round. The harm came from generalized excitations that stood before the gates
whose amplitudes they need. A second layer costs 15% of the sweeps. With the singles in it, the first layer fills only
even excitation levels, and 16 ranks send 1.8 GB instead of 2.6. The small Hubbard lattice in orbitals is slower with every rule.

An estimated slope can point uphill, and L-BFGS would keep it for ever. So after three rejected trials it evaluates the
iterate. Likewise an inserted round can gain nothing though the pool has more to give, and then the next is appended.
Neither guard changed a figure in this table.

**A batch of one is appended.** We first inserted it too. But its users want few gates, and a lone gate gained less away from
where it was measured. These are errors in thousandths, after 40 angles or 250 steps. The Heisenberg chain of 10 spins ended at 6 angles, with no slope left.

| Batch | | 8 spins | 9 | 10 | 12 | H6 1.5 Å | H6 2 Å |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Appended | 14 | 7.0 | 56 | 69 | 1.8 | 2.5 |
| 1 | Inserted | 24 | 11 | 477 | 96 | 1.9 | 7.4 |
| 2 | Appended | 13 | 7.4 | 45 | 68 | 1.8 | 5.2 |
| 2 | Inserted | 13 | 9.4 | 48 | 74 | 1.9 | 7.5 |

## How runs nest

Forecast seconds of the sweeps on one rank, and GB sent on 16, for the generators of two real runs.

| A run avoids | Hydrogens, s | GB | Water in 32 qubits, s | GB |
| --- | --- | --- | --- | --- |
| (appended) | 0.520 | 5.98 | 0.079 | 2.37 |
| a third of the qubits | 0.316 | | 0.047 | |
| a quarter, as in UCCSD | 0.296 | 1.80 | 0.053 | 0.96 |
| a fifth | 0.241 | 1.38 | 0.047 | 0.87 |
| a seventh | 0.204 | 1.02 | 0.046 | 0.83 |
| one qubit | 0.164 | 1.08 | 0.047 | 1.01 |
| **a seventh, but each opening run one qubit** | 0.166 | 1.01 | 0.044 | 0.75 |

We had expected the count of passes to decide, but it fell only from 121 to 92. The rest is skipping: when the qubits come
into use one by one, most gates run while the state is small. The same may hold for `locality_order` and UCCSD, which we
did not try. Breaking ties by how often the whole circuit uses a qubit gained nothing that lasted with finer runs.

## Estimating the pool

The transition density matrices are sums over cores, and most cores hold almost nothing of psi. The antisymmetric part,
which is all that is needed, takes both products of each pair, so no exact saving was in sight. But inserted slopes are
estimates anyway. Seconds on one thread, and the relative error of the gradient as a vector, late in two runs:

| Weight left out | 0 | 1e-5 | 1e-4 | 1e-3 | 1e-2 | 3e-2 |
| --- | --- | --- | --- | --- | --- | --- |
| Water, 32 qubits | 2.6 | 1.6, 2e-4 | 1.0, 3e-3 | 0.64, 0.02 | 0.30, 0.08 | 0.21, 0.22 |
| Hydrogens, 28 qubits | 11.0 | 7.8, 8e-5 | 7.4, 6e-4 | 4.9, 0.004 | 1.5, 0.03 | 0.97, 0.07 |

We had expected an error as small as the weight. That holds only for the norm. So the weight follows the last round's
gain, and vanishes when rounds stop gaining. The weights are integers over the whole state, so all splits keep the same
cores. A circuit is completed only by the exact matrices, and [only they give `pool_gradient`](bugs/training-pool-gradient-was-an-estimate.md).
Pools that take an adjoint sweep are not estimated.

## Results

Twelve molecules that we did not tune on, of 16 to 22 qubits, through `solve`. They are too small to be estimated.

| Steps to 1.6 mHa | BeH2 | NH3 | CH4 | CO | HF | C2 | CH2 | OH | C2H4 | O3 | HCN | H10 ring | Median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Release 0.3.0 | 8 | 9 | 8 | 31 | 13 | 15 | 8 | 11 | 8 | 17 | 17 | 44 | 12 |
| Inserted | 8 | 9 | 8 | 29 | 12 | 15 | 8 | 11 | 8 | 19 | 16 | 46 | 11.5 |

Three of them took 30 to 60% more steps to their end. With the other pools, on molecules and spin lattices, 1.6e-3 took
0.77 to 1.24 times the steps. Distorted ammonia in 28 qubits, which is estimated, reached 1.6 mHa in 13 steps, and ended at 0.08.

**Water in 38 qubits**, from its geometry to 1.6 mHa on 32 vCPUs with AVX2, three times in turn: 99 to 108 s for release
0.3.0, and 65 to 69 s at `fe111075`, which has none of the later kernels for it. It took 14 steps instead of 17. The six
waits for a round fell from 44 to 28 s together.

**The hydrogens**, each circuit grown by its own rule, on two threads, three times in turn:

| | Forward, s | H | Adjoint | Step |
| --- | --- | --- | --- | --- |
| Release 0.3.0, appended | 2.15 | 1.51 | 5.26 | 8.3 |
| Rotated H, appended | 2.57 | 0.79 | 5.15 | 8.9 |
| Rotated H, inserted | 0.77 | 0.70 | 1.63 | 3.1 |
| And strips, appended (twice) | 2.1 | 0.8 | 4.1 | 6.9 |
| And strips, inserted (twice) | 0.60 | 0.56 | 1.14 | 2.4 |

**Projections** by `qshard plan`, before strips, for the circuits of `benchmarks/adapt_stand_in.py`:

| | Release 0.3.0, appended | Inserted |
| --- | --- | --- |
| 38 qubits, 16 ranks | 2.76 TiB a step, 33 steps an hour | 1.02 TiB, 84 |
| 40 qubits, 32 machines of 64 cores and 30 Gbit/s | 10.5 TiB, 28 | 3.39 TiB, 75 |

## What is left

A round of water in 32 qubits takes 3.4 s on one thread under the profiler, and 8.9 before on a busier machine. The forward sweep and H psi
are 1.1 s of that, the densities 0.2, selection 0.2, planning 0.5 and tables 0.9. Strips cut the tables from 2.1.
Keeping H's phase from the last round would save 0.1 to 0.3 s. We did not build it, since damage to a plan in memory would
then be stored. The floor is the repeated forward sweep and H psi, which [adapt.md](adapt.md#where-a-round-is-decided) explains.
