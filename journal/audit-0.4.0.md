# The audit of release 0.4.0

The audit was written apart from the code, from [the promises](../docs/reference/promises.md) and the guide. Its clients use the public
functions and commands. From the project it takes only `faultlab`'s namespaces and probe of etcd, and the fault points. Its checker imports nothing of qshard.
[Earlier audits](audit.md) say why such scripts are not kept here. [A second audit](#the-second-audit) followed the last fixes.

## Method

Each client writes down every call, step, notice, answer and error. Every run must have the bits of its *twin*, the same call without a cluster or faults.
Each twin is compared with an oracle: NumPy for general circuits, and for molecules the exported circuit on Qiskit Aer, contracted by PySCF, or PySCF's full CI.
Evaluations have angles that never recur, and each is compared with NumPy. A client gives all its runs one name, so each run follows a deleted one with another problem.

The runs have 14 to 23 qubits: Adam, L-BFGS and SPSA on full vectors; UCCSD on an irrep and in half storage; ADAPT-VQE, also with two states and with optimised orbitals; and `exact` by its three methods.
Finished runs are analysed and sampled, and those with two states give a transition. Other clients ask for energies, gradients, amplitudes, marginals, samples, variances, overlaps, transitions and statuses.

One record strikes eight clusters at once for 300 s, on 10 cores. Only a fault that struck is counted.

| Clusters | Set-up | Faults |
| --- | --- | --- |
| Busy, one on each ledger | Six nodes on ext4 images, and five clients. One cluster has the default timeouts | Kills, pauses and cuts (one-way too) of leaders, nodes, ranks and clients; notices and drains; lost packets; damaged memory and chunks; full disks of nodes and ledgers; empty disks, old files and old images; power cuts that drop all that was not synced |
| Spot, five, on both ledgers | Five workers with links of 3 Mbit/s, three ranks and a spare | Notices to one, two or all workers, also cut short or with the leader's death; a saved position, and then the loss of a disk, a rank or all nodes; a new machine without kernels; kills, pauses and cuts |
| Unequal, on etcd | Six workers of 1 to 4 cores and 0.42 to 1 GiB, which held 2% to 94% of the state | The same |

## What is promised, and how it was checked

| Promise | Check |
| --- | --- |
| 1: right to 1e-10 | Every evaluation, and each twin's last energy, density matrix and transition. The largest error was 6.4e-12. `exact` is held to its own 1e-8 |
| 2: any ranks and layout | Ten rank counts from 1 to 32, random layouts, both transports, and all amplitudes. Samples equal those of one rank. Spares are announced |
| 3: wide gates and terms, high bits | Terms on all qubits, and a gate on 9, with shards of 2^6. Sectors of 36, 48 and 62 qubits against a sparse simulation |
| 4: told after the commit | No step is told before its commit, and no status is behind a step that was told. The last manifest names every shard |
| 5: a saved step survives | Each step that was told is in the last history with the same commit time, after power cuts and old or empty disks |
| 6: no mixture | The twin's plan, digest and optimizer state. Missing, short, altered, swapped and stale files are named, and changed inputs refused |
| 7: the run goes on | Every run ends. The SLURM script, under a mock, outlives a dead node, the time limit and the death of its own node |
| 8: the same bits | Every step, result and analysis. Each kind of run is also killed twice without a cluster, and goes on with 1 to 7 ranks. Machines with copied kernels give the same bits |
| 9: once, and never partial | Steps and rounds are told and stored once, in order. A new machine that multiplies wrongly changes no result of `exact` |
| 10: retried, with deadlines | No traceback, and no wait of 300 s. A call fails only for a cause that the manual states |
| 11: never quietly degraded | No step is below `--min-ranks`, or on fewer ranks without a notice. Refusals give the numbers |
| 12: memory | The largest process had 377, 268 and 392 MiB where `plan` says 634, 496 and 619: a gradient of 26 qubits, half storage and `exact`. Unequal nodes stay within `--memory-gib` |
| 13: flat over 20,000 steps | Memory, descriptors and a step's processor time, in each record on a directory and once on etcd. The directory grew by about 300 bytes a step. No process or deleted run's amplitudes are left |
| 14: only holders of the secret | Another secret cannot read, submit, delete, join or end the cluster, and etcd wants a certificate. A listener finds no name or parameter, though it finds parameters with encryption off |
| 15: one's own results | Answers, steps and statuses belong to the client's problem. A run beside one whose ranks are killed has no failure |
| 16: inputs | 30 random Qiskit circuits as objects and in both exports, molecules as FCIDUMP and XYZ files, and 12 bad inputs that must be refused |

Each time, the checker must also reject 23 falsified copies of a record, each under the right promise. Most change one last bit or one line. It rejected all.

## Results

| Commit | Faults | Runs | Steps | Other answers | Handovers | Positions used | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6eb7e190, seven clusters | 118 | 73 | 1,175 | 307 | 17 | 4 | 1, 2 |
| dcccf846 | 126 | 57 | 1,147 | 233 | 13 | 9 | 1, 3 |
| 5b1c8c31 | 137 | 53 | 1,139 | 242 | 16 | 12 | None |
| 7ba75ef1 | 130 | 50 | 1,151 | 237 | 17 | 8 | None |

Each row has its own seed. The faults include those of the other checks above, and the other columns only the eight clusters. No value was wrong, and no step was lost or changed.

| Finding | Outcome |
| --- | --- |
| 1. A state of `exact` could not be read while a node with its files was quarantined, drained or briefly away. The message asked for a repair, which found nothing | [Fixed](bugs/exact-state-unread-beside-its-machine.md), but only in part before the last two records, which met it five times |
| 2. At SLURM's time limit no step was finished and no position saved, since `scancel` signals every process of a node. Debian's SLURM confirmed the mock | [Fixed](bugs/slurm-notice-killed-the-ranks.md), and checked again with the mock |
| 3. The energy that `solve` returns differed by 3e-14 after the run had gone on with another `--ranks`. Its steps had the twin's bits, but its last analysis is planned anew | [Fixed](bugs/final-figures-depended-on-the-last-ranks.md) after these records. The last two demanded its bits, and passed by chance |

The checker itself was too strict three times. It demanded the twin's shards from a placement that is cut finer, the first result of a Lanczos search that `analyze` had since extended, and no refusal of a new job while every worker was withdrawn.
The guide states the last two. Only the developers' guide has the first, but no promise covers the cut. The check of a wrong new machine did not start in the second record, and passed when its import path was mended.

On 5b1c8c31, `exact` was also within 1e-13 of a dense diagonalisation for one and four states of eight stretched or degenerate molecules, among them H8 at 3 Å and two distant H3.

The outside scripts for earlier bugs ran on 6eb7e190 and on 077e0af4, with the same result. All 63 cases of users passed, and 213 of 222 scripts. Seven fail as in 0.3.0. One builds an environment that lacked the libraries here, and passes from an ordinary installation.
One relays chunks, and misread the size of a narrowed one. With that mended, the crossed chunks are refused, and its control passes.

## Changes to tests

| Change | As strict? |
| --- | --- |
| A growing run's reference starts on the run's own rank count | Yes. Older trials have 4 either way, and promise 8 asks for the same start |
| `growth/orbitals` marks its kill before a commit as hitting the leader | Yes. An adoption then counts in place of a failure, as for the same fault in other trials |
| That trial is skipped on full storage | Yes. The product refuses that, and a test says so |
| Test workers freeze the garbage collector; test ranks and nodes have their own sessions; descendants are listed once; gauges are packed by the product's code | Yes. The one test that searches the collector's objects asserts that it finds them |
| Two tests of lost and uneven ranks that had been loosened, and a forecast that was expected to fail | Restored, with the earlier bounds |
| `test_rollback` with a frozen member also accepts an objection in the name of the other two nodes | It accepts more, but only if their files had later entries, so that the message is true. The cluster must still wait, and lose nothing |
| The first energy of a warm start includes a spin penalty | Yes. The bound was 1e-8 for a while. The test now computes the penalty, and 1e-10 is back |
| The new trial of `exact` ends with observations, not with a training's conclusion | Yes. It demands the twin's bits and the lowest energy, and other trials are judged as before |
| The tests of `exact`'s trial guesses, which are gone | Replaced by tests with guesses that lack the lowest state |

## The second audit

A model that wrote none of the code made it with new scripts, since the first ones were lost. The method is the same, except for this:

| Part | Difference |
| --- | --- |
| Clusters | Seven at once for 340 s, on 12 cores: two busy ones, of which one has five members of etcd and loses two disks at once; four of spot machines; and one for rules. Beside them, runs without a cluster are killed twice |
| Jobs | 8 to 20 qubits on 1 to 7 ranks. They include SGD, `simulate --run`, `sweep`, PennyLane and `FciSolver`. Killed clients come back with another `--ranks`. From the third record on, runs are also read on other ranks than their twins |
| Spot machines | A job gets a notice or a drain, then a saved position and a loss, and then one more fault. Fault points ask for the positions. A stored state is read while a machine with its files is drained, away, emptied or rolled back |
| Rules | Four runs take turns by priority and then by submission, across a leader's death. A step survives 20 failures, and endless ones end the run after 21 to 23 attempts |
| Oracle | NumPy, SciPy and PySCF judge the struck job's own answers. For molecules that includes every amplitude and both density matrices. `exact` is held to 1e-10 |
| Checker | It demands the twin's bits of every figure. It must reject 40 falsified copies of each record, and did |

| Commit | Faults | Runs | Steps | Other answers | Handovers | Positions used | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a652db9d, a short trial with three clusters and 37 falsified copies | 46 | 39 | 1,439 | 75 | 3 | 2 | 3 |
| fc89cf0b | 189 | 90 | 3,270 | 249 | 18 | 7 | 1, 3, 4 |
| fc89cf0b | 190 | 102 | 3,749 | 276 | 22 | 14 | 1, 3, 4 |
| 464d7a11 | 202 | 82 | 3,225 | 191 | 24 | 20 | 5, 6, 7 |
| e44c03cc | 229 | 111 | 3,840 | 273 | 27 | 17 | 5, 6 |
| 0e7311d1 | 175 | 76 | 2,545 | 225 | 20 | 16 | 5, 6 |
| 0e7311d1 | 210 | 99 | 3,466 | 284 | 21 | 18 | 5, 6 |
| a4fba227, on starved cores | 106 | 48 | 1,520 | 129 | 9 | 8 | Failed, see below |
| a4fba227 | 195 | 97 | 3,024 | 262 | 22 | 22 | None |

Each row has its own seed. No value was wrong, and no step was lost or changed. The largest error was 4.9e-12.

The first record of a4fba227 shared its cores with the whole test suite, at a load of 200. Nine of its 52 jobs had not ended at the time limit, and the five members of etcd kept timing out, which failed one analysis three times.
That cluster was not seen to recover. For the next record, each node and client got a session of its own, and so a larger share of the processor. No limit changed.

| Finding | Outcome |
| --- | --- |
| 4. After a worker lost its disk, a finished `exact` could not be read until the user repaired it. Finding 1 also arose without any fault, on a busy cluster | [Fixed](bugs/exact-state-unread-beside-its-machine.md). The repair outlived kills of the leader and the client. A separate check gave it four readers at once, a stop and a deletion |
| 5. `overlap` and `transition` of trained runs changed their last bits with `--ranks` | [Fixed](bugs/overlap-of-runs-changed-with-the-ranks.md) |
| 6. Ranks that had read a state of `exact` stayed after their client had gone | [Fixed](bugs/readers-of-exact-states-outlived-their-client.md) |
| 7. A `simulate --run` is refused when all workers leave, though the guide said that a started run waits | The guide is corrected. The same command gave the right bits |

This checker was too strict four times. It demanded the twin's layout on other ranks, the twin's order of shards, files for a step that is not the result or is in half storage, and the run's rank count where a reader had asked for another.
Each was replaced by the exact condition. Before 464d7a11 the scripts did not recognise ranks among the processes, so no signal was aimed at one, and none could be found left over.

### Tests changed since the first audit

| Change | As strict? |
| --- | --- |
| The fixture `standing` hides machines' slowness, unless a test is marked `uneven` | The assertions are, but they cover less: those tests no longer meet a move off a slow machine by chance. `faultlab` and this audit still can |
| `test_slow_machines` stops a rank for 150 ms at a time, and not 10 ms | The assertions and the share of time are the same. Stops under 80 ms are no longer tested |
| Two tests of progress wait for the hang's phase, and then kill the rank | Yes for progress. They no longer show recovery from a stall, which `test_private_faults` and `test_measured_speeds` do |
| `test_exact_runs` no longer expects an error from a drained machine | Stricter. It forbids a needless repair, and `test_unread_states` demands the answer |
| `check_placement` allows swaps of inner bits only where the overflow leads | Stricter |
| `test_eigen` also forbids an early end when the penalty rises | Stricter |
| `test_member_status` delays only the first start of etcd, which sleeps for 600 s and not 3 | Yes |
| `test_several_states` records a second planner; `test_sizing` has a fuller stand-in; `Descendants` notices reused ids | Yes. No assertion changed |

## Not checked

By neither audit:

- Separate machines, more than nine nodes, other instruction sets, and states above 1 GiB. So index bits above 31 were reached only in sectors, never in a full vector.
- A site's etcd, resizing, imports, `sole-survivor`, `--offline`, and the rollback of most disks.
- Damaged ledgers, the sizes from which damage in memory is detected, and process limits.
- Qiskit's primitives under faults, and analyses that are planned anew for lack of memory. Promise 16 was only sampled.
- The late fixes for linear molecules and bond files, which only their own tests cover.
- Each kind of job met some failure or move, but not each fault. The SLURM script ran whole only under the mock.

Only by the first, and so not on the final code:

- Power cuts that drop unsynced writes, disks that are really full, lost packets, damaged files, unequal machines, and machines that lack kernels or compute wrongly.
- More than seven ranks, wide gates, high index bits, peak memory, 20,000 steps, encryption, SLURM and promise 16.
