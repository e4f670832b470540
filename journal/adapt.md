# ADAPT-VQE as one durable run

## Problem

Fixed circuits stop short. UCCSD ended 2.3 mHa above full CI for N2 in 24 qubits. For water in 38 qubits, CCSD is
2.79 mHa above full CI (-76.18946992 by PySCF), so singles and doubles alone cannot reach 1.6 mHa. But until now a run
had one circuit and one plan, and its bits followed from them. A step there takes 2 to 20 s, so the method also has to
need few steps, and few measurements of the pool.

## Where a round is decided

| Option | Why not, or why |
| --- | --- |
| The client loops over warm-started runs | It stops with the client, and loses the optimizer's state each round |
| The leader selects and plans | It loads no kernel, and seconds of planning would stall its heartbeats |
| A new order to the fork server | New messages and a new deadline, and the gradient is on the ranks anyway |
| **A request to the ranks, which rank 0 completes** | Deaths, stalls and retries are handled as for any request |

Only the last was built. The answer is committed before it is used, and is also a pure function of the committed run.
Both are needed: the commit gives later releases the same plan, and purity gives the same bits as an undisturbed run.
So the new plan keeps the first plan's shape, not that of the ranks of the day.

The stored problem never changes, since it is the run's identity. An entry holds only the numbers of the chosen
generators. A plan is 2 MB for water in 38 qubits, so each growth removes the plan of two rounds before. Each round
has at least three entries, so no kept entry can name it.

The state's storage is chosen from the circuit *and* the pool. The reference alone conserves every qubit.

The pool is measured at the last iterate, with a forward sweep and an H psi of its own. Folding it into the round's last
step would save those, but the leader learns that a step was the last only from its energy. At the iterate, the optimizer
gets exact slopes for the new parameters, and moves them in the very next step.

## The pool's gradient

For water in 38 qubits on 8 cores, H psi took 2.2 s and the transition density matrices 10.9 s: 5.0 s for opposite
spins, 4.6 s for equal spins and 1.2 s for one electron. That is six steps of the first round, and less than one of
the last. The kernel does not yet skip the zeros of the point group, nor use that only the antisymmetric part is needed.
Other pools use the adjoint sweep with all angles at zero, which needed no new kernel on either storage.

The first density passes were planned for the ranks at the start. A run that began on one rank then had a tile of all
qubits, and could never use a second. Passes that leave a fifth of each spin global took twice as long on one rank
(3.8 s against 1.9 s at 28 qubits, on one core). But the densities' bits do not depend on how elements are grouped into
passes. So the plan stores the passes with room, and a lone shard runs the merged ones.

## Selection

Each cell is angles and steps to the target, which was 1.6 mHa except for water in 24 qubits (0.6 mHa). The first two
tables used a preconditioned L-BFGS with 30 pairs outside the product. A round took generators up to 60% of the
scores, and at most doubled the circuit. It ended with a step that gained less than a share of the expected gain.

Water in 24 qubits, ranked by the gain g²/2c, with a share of 1%:

| Variant | Angles | Gates | Steps |
| --- | --- | --- | --- |
| As described | 1,009 | 1,019 | 50 |
| Share 5% | 1,378 | 1,388 | 32 |
| Share 0.2% | 888 | 898 | 105 |
| 30% of the scores | 749 | 759 | 88 |
| Growth by at most 30% | 666 | 676 | 105 |
| Optimizer's history dropped each round | 1,201 | 1,211 | 67 |
| Preconditioner not rescaled | 1,255 | 1,265 | 80 |
| **Mirror images in spin share a parameter** | 436 | 840 | 39 |

Pairing is wrong for a reference that is not a closed shell. On the sites of a Hubbard lattice it made the whole gradient zero.

We expected the gain to be the best ranking, and it was the worst. With pairs, and a share of 5%:

| Ranked by | Water, 24 qubits | N2, 1.1 Å | H8, 1.5 Å |
| --- | --- | --- | --- |
| g²/c | 632, 23 | 332, 17 | 307, 41 |
| g²/(c + 0.03) | 561, 20 | 209, 16 | 348, 42 |
| g²/c^0.75 | 536, 20 | | |
| g²/c^0.5 | 272, 15 | 133, 13 | 290, 42 |
| g², as is usual | 268, 24 | 151, 19 | 299, 51 |

A missing double excitation can be reached from many small determinants. Each such generator has a small curvature and
promises the whole gain. The root of c hid that at 24 qubits ([adapt/independent_scores.py](adapt/independent_scores.py)), but not at 38.
There, with 2.9 mHa left, the pool promised 12 mHa. The first trial of three rounds in a row rose by 8 mHa, and the rounds
ended after one weak step, because that was small beside the promise. That run still reached 1.28 mHa, with 1,523
angles in 24 steps.

Two changes followed. A round now ends by what it has really gained. And one sweep of matching pursuit takes from each
slope what better generators cover, judged by the overlaps of the vectors G psi on the 4,096 largest amplitudes. The
sum of the moves is a count sketch, so no list of determinants is built. From here on the optimizer is the product's.
The second figures are at the default end of the run.

| Variant | H10, 1.5 Å | Water, 24 qubits: angles at the end, error in mHa |
| --- | --- | --- |
| Independent scores | 1,144, 96 | 804, 0.07 |
| Matching pursuit | 1,131, 79 | 593, 0.08 |
| A slope may only shrink | 962, 97 | 453, 0.10 |
| And 75% of the scores | 1,058, 73 | 434, 0.11 |
| And at most tripling, from 32 | 1,131, 61 | 460, 0.10 |
| **And g²/c^0.75** | 1,001, 55 | 516, 0.09 |

For water in 28 qubits, the fourth row reached 0.49 mHa with 419 angles in 22 steps. Ranking by gain had needed 1,179
angles and 38 steps for 0.75 mHa. At 38 qubits the last row had no rejected trial, and reached 1.39 mHa with 910 angles
in 17 steps, and 0.58 mHa with 1,232 in 25.

## When to stop

The pool's gradient says little about the error. At 1.6 mHa it was 0.011 for H10 and 0.04 for N2, and water in 38 qubits had
0.075 at 1.3 mHa. The promised gain is in hartree, and after matching pursuit it was 0.4 to 0.8 of the error for water in
28 and 38 qubits. For H10 it is a fortieth, since most of each round's gain comes from retraining earlier angles. The
default of 2e-5 is set by H10, which ends at 0.75 mHa.

## Order within a round

For the 1,523 angles of the first water run, on one rank; remaps are of the forward sweep on 64.

| Order | Passes forward | Backward | Remaps |
| --- | --- | --- | --- |
| Random | 374 | 495 | 361 |
| **Nested runs, as for UCCSD** | 98 | 165 | 138 |
| Cover by tiles of 16 qubits | 120 | 159 | |
| 18 | 108 | 143 | |
| 20 | 94 | 155 | |
| 22 | 111 | 163 | |

A cover by the planner's own search ([adapt/tile_cover.py](adapt/tile_cover.py)) saves at most 13% of the backward passes, and would tie the
circuit to today's tile sizes.

## Fault trials

The first trial killed a rank in a remap while it measured the pool, on water in 12 qubits. That plan has no such remap,
so the trial waited in vain. It now uses a molecule of 14 qubits without symmetry, which has one, and which cannot converge
before all faults have struck.

A benchmark, not a trial, found a deadlock: H10 stalled for 8 s after step 92, every time, and then went on to the same bits.
A lone rank is kept a step ahead. It was sending that step's report while its job server sent it the request to grow, and
both had outgrown the socket's buffer. The leader now waits for the step ahead first. The trials had missed it because
their circuits are short.

The 38-qubit run was killed six times at random, with all its processes, and went on with 2 to 8 threads. It ended with
the same history, plan, parameters, optimizer state and digest as the undisturbed run.
A second run was killed three times in its first ten steps, and made its third round on four ranks, with the same bits.

## Starts with Clifford gates

Storage is chosen from the lowered start and the pool's rotations, side by side. A round then lowered the whole
circuit, where a start's CX gates can close a block with the CX gates inside an excitation. The result is
the same state by operations that conserve nothing, and the round was refused, for ever. Now such a round
appends the generators' rotations to the lowered start, which fits by construction. Runs since format 3 do so in every round,
which is [three times as quick](small-solutions.md#each-change-by-itself). Older ones try the whole circuit first, to keep their roundings.

The finished circuit then still lost its sector in `analyze` and `--replan`, which lower it anew. So the lowering now also tries
X gates in place of an opening that prepares a basis state, and takes them if more qubits are in conserved counts.
