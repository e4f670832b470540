# Machines repeat each other's work

[A later entry](audit-debts.md) has what changed after 0.5.0: losses during an audit, replans, and who may contradict a commit.

## The problem

Every check of a step is an invariant, and a processor that computes a derivative wrongly breaks none. 0.4.1 tested each machine that joined a run against the run's
earlier results, so it trusted the first machines for ever. With a wrong derivative injected on one of them, a run finished 250 steps without a word.

## Options

| Option | Cost | Why it was or was not taken |
| --- | --- | --- |
| Compute every step twice | 100% | It is the only one that finds a single passing error. Nobody would pay for it |
| Rehearse in place, and compare with a hash that two machines once agreed on | A step's arithmetic, and no new ranks | It names the machine even among two. But it runs on made-up amplitudes, without the network's reductions, and tests no committed number |
| **Turn the ring of machines by one seat, and repeat the last step** | A step, and a start of the ranks | It is the existing proof, on real data. A defect then strikes another part of the state, so the result differs |
| For a simulation, a random stage in two seatings | Two stages | The stored trial stage costs one, and has the most kinds of kernel. A defect that only another stage shows is missed either way, mostly |

Only the third was built. The rehearsal was kept for what it is good at: after a mismatch the ranks rehearse in two seatings, and the faulty machine is the one in
every pair that differs. Two machines are both in every pair, so then both are named.

## What it costs

Three nodes with one rank each, on four cores of a shared host, with the default timeouts and a random circuit. The audit's time is that of the step after it, less the median step.

| Qubits | A step | An audit | Of 100 steps |
| --- | --- | --- | --- |
| 10, on two nodes | 0.016 s | 0.14 s | 8.8% |
| 18 | 0.063 s | 0.18 s | 2.9% |
| 21 | 0.33 s | 0.55 s | 1.7% |

So an audit is a step and 0.1 to 0.2 s. For the first two rows, audits are put off until they are back under 2% of the job's time, with half a second free. The free time was first 2 s, and 3,000 steps
of the first row then spent 7% on audits. The last audit is never put off, so a run of n steps on several machines takes 1/n longer.
For steps of a minute the forecast is 1% and a launch of some seconds. That was not measured.

## What went wrong on the way

**Waiting only for a handover that is under way was not enough.** The test of a fault at each stage of a handover drained a machine while an audit's ranks were being placed. The machine was simply left out, which lost no work, but there was no
handover to strike. Notices and losses come in bursts, so an audit now also waits for `silence_s` after the last one.

**A faulty machine could escape by leaving.** With a spare, the successor's proof finds its last step wrong. With none, the run went on with machines that were all trusted, and every later audit passed.
The virtual-clock simulation showed a run that ended on one machine with its audit still owed, which led to that case. The remaining machines now repeat the leaver's last step.

**Blaming the repetition took minutes.** A mismatch in that case was first an ordinary failed attempt, and the run gave up after 21 with growing pauses. Now the second mismatch on trusted machines is final. The first is still retried, since the passing
error may be in the repetition.

**A machine could still escape in two ways**, which an independent tester (a model) found. One left just as ADAPT-VQE changed its plan, when no proof fits the ranks' tables. The others now take the detour to the earlier
plan that new machines take. The other died after a resumed job's first proof, which it passes in its old seat, and before that job's first commit. The job then knew of no machine whose work was untested.

**A ready spare was the exception.** It has repeated a rehearsal of the machine that it replaces, and a repeated step at each loss would undo what ready spares gain. So a defect that began after that rehearsal went unseen.
Now the repetition only waits: the next commit first stores a snapshot of the leaver's last step, and the next audit repeats it. That also covers handovers. Its time counts towards the 2%, and puts later audits off.
Eight snapshots are the most, since machines that leave more often than once in 50 steps could not be paid for.

**Audits could be put off without end.** An hour in the queue between an audit's two groups of ranks counted as its cost, and so postponed the next by 50 hours. A disturbance every few seconds did the same for as long as it lasted. That wait now ends after 30 times `silence_s`.

**New ranks made the leader forget slow machines.** One that is 1.5 times slower needs 30 samples of a second, and with steps under 0.3 s an audit came first each time. The evidence now moves with the machines to their new seats.

## One machine, and other stages

A lone machine that repeats its last step repeats its error. But if it repeats an *earlier* step, any defect that has begun since shows. So it repeats the step of its last audit, or the job's first, without new ranks.
That is one step in a hundred, and one at the end. Whether the last is owed stands in the entry: counted by the job, a new leader or a `resume` near the end dropped it, and after `--replan` the old snapshot blocked all later audits. An independent attempt, by a model, found both.
The first step is kept only in memory, since storing it would cost every short run two writes. A defect that is there from the first step still passes. So does any defect in ADAPT-VQE, whose earlier plans the ranks no longer have, and in `evaluate`, where a repetition would cost 100%.
Known answers for every kernel could show some of those, but each kernel would have to be compiled for a second, tiny plan. That was not built.

A lasting defect belongs to a kernel, and not to a stage's number. So a simulation's audit adds the rehearsal, which has a pass of every kind, in both seatings. An error that only the data of one pass bring out is a passing one.

## Going back

A run's history only grew, and rollback alarms, imports and clients all count on that. There were three ways to go on from the last audited step.

| Way | Drawback |
| --- | --- |
| Restore the parameters and optimizer, and keep counting | Adam and the schedules read the step's number, so the bits are no sound run's. The wrong energies stay |
| A fork under a new name | Scripts and other clients know the old name |
| **Shorten the history, on the user's word** | It needs a snapshot, and new names for the history's pages |

The log's entries still only grow, so no alarm sounds. The snapshot is an object of its own, since an optimizer's state in every entry would double each commit. For ADAPT-VQE it holds the plan too, which later rounds discard.
A search cannot go back, because it keeps only its newest vectors. A copy from before the run went back has other steps, so an import keeps it as a fork.

## Work that only one rank does

Rank 0 moves with the ring, but a repetition starts from the chosen generators and the relaxed orbitals. So those are tested on small made-up problems with known answers, once in each process. The orbitals' test takes 4 ms.
`FciSolver`'s small spaces got the invariants that ranks have. The first version compared each root's adjoint with the first root's start, and raised false alarms for several roots.
