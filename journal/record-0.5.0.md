# An independent record of clients under faults, before 0.5.0

## Problem

0.5.0 adds stores, second copies, audits, new kinds of run, and plans that round, keep and lend amplitudes. Their fault tests were written by their authors,
and [two earlier records](record-0.5.0/earlier.md) left out most of the new kinds. So a model that wrote none of the code listed the promises, recorded clients while machines failed, and checked the record.
Its recorder and checker are in [`record-0.5.0/`](record-0.5.0/audit.py). They share no code with `faultlab`, and the checker does not import qshard.

## The promises

B is a sentence of the project's brief, P a number on [the page of promises](../docs/reference/promises.md), and M a statement of the manual. The last column names the checker's rule.

| Id | Promise | What the record must show | Rule |
| --- | --- | --- | --- |
| B1, P1, P2 | Values are within 1e-10 of a single process's, on any ranks and layout | Every result, status and step of a descent agrees with NumPy, SciPy or PySCF. Requests draw 1 to 5 ranks and a layout | `value` |
| B2, P4 | A step is saved only with a manifest that names shards, layout, parameters, optimizer state and step | Each status of a training has such a manifest, whose shards leave no gap | `manifest` |
| B3, P5 | No reported step is lost | It is in every later history with its time of commit, and no read shows fewer steps than anybody had been told | `kept` |
| B3, P6, P8 | A run resumes with the bits of an undisturbed one, and mixes no steps | Each step, and the final results, plan and optimizer state, have the bits of a twin on one machine | `bits` |
| B4, P9 | No result comes from a partial state, and each step and request is applied once | As above. Steps reach each client once and in order, up to the last | `once` |
| P9 | A repeated request undoes nobody's stop | A stopped run stays at its step until a command asks for it | `stop` |
| B5, P7, P10 | A failed step is retried, and a run goes on by itself or by the same command | No call fails without cause or is silent for 300 s, no node ends, and every run ends as `done` | `ends` |
| B5, P11 | Nothing is degraded in silence | A step on fewer ranks follows a notice | `announced` |
| P6, P15 | A client gets only its own problem's results, and a deleted run stays so | Another problem under a run's name is refused. One name is deleted and used for two problems in turn | `identity` |
| M1 | A store outlives all machines, and copies outlive one disk ([clusters](../docs/guide/cluster.md)) | After a last loss a store's `verify` finds every file without a repair. Elsewhere only the lost disk's files are named, and the repair works | `files` |
| M2 | Audits and checks accuse no sound machine ([failures](../docs/reference/failures.md)) | No notice speaks of a wrong digest or an audit, and no log has a traceback | `sound` |
| M3 | A grid changes no value by over 2.5e-11 | No step reports a larger `rounding_bound` | `bound` |
| M4 | Kept copies and lent amplitudes change no bit | The twin keeps no copies, and has other memory | `bits` |
| M5 | An extended run equals one that was asked for more steps at first | Six kinds are first asked for half their steps. Their twins are not | `bits` |
| M6 | A program of `open_run` gets its earlier answers back | SciPy's points, values and gradients are the twin's, also after the program was killed | `bits` |
| M7 | A detached run goes on with no command | `watch` follows one from step 0 | `once` |
| M8 | A lost state of `exact` is computed again for whoever reads it | Runs and requests that start from it end, with the twin's bits | `ends` |

## Method

```sh
sudo python journal/record-0.5.0/audit.py CHECKOUT OUTPUT
```

That records all four ledgers at once: a store in a folder, a store in MinIO, the cluster's own etcd, and a ledger folder. The last two keep amplitudes on the nodes' disks.
Each has six nodes of three slots in network namespaces, with links of 400 Mbit/s and the default timeouts. The first check also computes the references, which takes ten minutes of one core.

**Clients.** Seven work at once. Four take runs to their end, one deletes and reuses a name and makes requests, and two read, follow and stop the others' runs. Each kind has two problems, so that a result of the wrong one shows.

| Runs | Qubits | Reference |
| --- | --- | --- |
| `train` by Adam, SPSA, and L-BFGS on the command line; `open_run` with SciPy's BFGS | 10 | The energy at each status's parameters, and every tenth gradient of SciPy's |
| The natural gradient, and a `sweep` of three points | 10 | The whole descent, with the dense metric |
| A `Loss` with the variance and two fidelities; a training from a stored state | 14 | The whole descent |
| `evolve` in real time from a stored state, and on the command line in imaginary time | 14, 10 | Diagonalisation |
| `spectrum` and `greens_function` of a stored state | 14 | Diagonalisation |
| `exact` for one and three states, and on the command line for two | 14, 10 | Diagonalisation |
| `exact` with optimised orbitals | 12 | PySCF's CASCI in those orbitals, and its own CASSCF |
| `solve` with UCCSD and with ADAPT-VQE | 12 | PySCF's H on the trained amplitudes, and full CI |
| `simulate --run` on the command line; `evaluate`, `simulate`, `analyze` | 10 to 20 | The state |
| A training with a grid and kept copies, and one with a grid and lent psi | 20, 24 | The whole descent, with PySCF's H for the second |

The twins' stored plans have the roundings and the `LentPass`, and each recorded run must have its twin's plan, by hash. Copies belong to the placement, so no plan shows them.
The checker counts the steps that send under 90% of the twin's bytes on as many ranks, and fails if there is none.

**Faults.** One follows another for 330 s, each aimed at the machines of a run that is in mid-course.

- A worker or the leader is killed, paused, cut off, made deaf or mute, split from the other nodes, or replaced with an empty disk.
- Ranks are killed or paused, one of a node's processes is killed, and a node gets SIGTERM or is drained.
- All nodes are restarted, and all machines are lost with their disks. In a store the new ones have other names and addresses. With etcd only the three workers are lost.
- The four clients that own runs are killed, and MinIO is killed, paused and cut off.

Then every run must end, and is read back. A last loss follows, of all machines for a store and otherwise of one, and every run is read again.

**The checker is checked.** After each verdict it gets 41 planted errors, one at a time, and must name each by the right rule. They include 2e-10 in a value of each kind of run, one wrong bit, a repeated,
skipped, lost or recomputed step, a stale status, an undone stop and a call that never ends.

## Results

The first three rounds ran two ledgers at a time on six cores of an overloaded machine, so they say nothing about times. The second and third had 240 and 270 s of faults.

| Commit, seed | Ledger | Calls | Steps told | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| `77369153`, 1 | Folder store | 1,388 | 2,979 | 36 | Finding 3 |
| | MinIO | 1,130 | 2,992 | 32 | None |
| | etcd | 857 | 2,518 | 28 | None |
| | Ledger folder | 1,603 | 3,358 | 30 | Finding 1 |
| `5d509827`, 2 | Folder store | 1,155 | 3,880 | 25 | Finding 2 |
| | MinIO | 1,234 | 3,318 | 26 | None |
| | etcd | 1,073 | 3,031 | 22 | None |
| | Ledger folder | 1,227 | 3,166 | 20 | Finding 4 |
| `5d509827`, 3 | etcd | 1,182 | 3,383 | 27 | None |
| | Ledger folder | 1,528 | 4,354 | 29 | None |

The table leaves out [the recorder's own errors](#where-the-checker-or-the-recorder-was-wrong). No value was wrong, no bit differed from a twin's, and no reported step was lost. The largest error was 1.8e-11.

### After the last fix

All four ledgers were recorded at once on `f7fd29f6`, with seed 4 and `--limit 900`. A whole run of CI shared the 24 cores, at a load of 200 to 300, and the command took 13 minutes. It has not been timed on quiet cores.

| Ledger | Calls | Steps told | Faults | Planted errors found | Violations |
| --- | --- | --- | --- | --- | --- |
| Folder store | 1,089 | 3,306 | 31 | 41 of 41 | None |
| MinIO | 1,120 | 2,682 | 28 | 41 of 41 | None |
| Ledger folder | 1,269 | 3,223 | 30 | 41 of 41 | None |
| etcd, with a break | 1,102 | 3,100 | 26 | 41 of 41 | **Two,** by the rule `ends` |

Again no value was wrong, no bit differed and no step was lost. Four new clients gave up, as finding 3 allows.

**The record of etcd is not clean.** Starved nodes took 14 and 35 s to start, so two members were away at once, and a mute and a pause then hit the new generation. It had not served after 140 s, and two calls of `status` gave up after 90 s.
The manual allows that error, and lists the slow start as [a known issue](../docs/reference/known-issues.md). The checker allows neither, and was left so.
Then the recorder crashed on an error of `drain`, and took all nodes with it, so the record does not show that this generation would have served by itself.
Started again from the same disks, the cluster served after 93 s with no operator. All runs ended with their twins' bits, and the last loss followed as usual.

A second record of etcd with the same seed met its limit of 560 s under the same load, with three clients still at work, and so fails too. Its 323 calls and 19 faults show no wrong value, other bit, lost step or unexplained error.
The last clean record of etcd is that of `5d509827`.

**A third, with the same seed on quiet cores, fails for another reason.** It has 2,621 calls, 6,712 steps and 37 faults, with no wrong value, other bit or lost step.
But [a simulation's audit accused a sound machine](bugs/simulation-audit-accuses-a-sound-machine.md), so that run never ended. The checker counts 30 violations, and those that it prints all concern that run. One planted error had no place. This is not fixed.

## What was found

1. **Fixed:** [a run failed for good when the stored state that it reads was lost](bugs/run-fails-when-its-target-is-lost.md). The first fix could deadlock, which the records of `5d509827` did not show, and another independent attempt did.
2. **Fixed:** [a program of `open_run` that was interrupted after its last answer never ended its run](bugs/open-run-loses-its-last-audit.md), and so skipped the last audit.
3. **The manual was wrong.** It said that a command waits 600 s for a silent cluster. One that has not yet reached a coordinator waits 10 s, so that a wrong cluster file shows soon. The manual now says so.
   The checker allows that error only to a new client during a fault of the leader or of all machines, and counts it.
4. **A limit.** While a lost machine is away, `verify --repair` reports no problem for a file that has one copy left, and leaves the second to the leader, which makes it within seconds.
   If the machine returns empty before that, the next `verify` names its file.

## Where the checker or the recorder was wrong

- The rule `files` first demanded a clean `verify` right after a repair, and failed by finding 4. Now those two calls may name only the lost disk's files, and a further pair, once all nodes have joined, must end clean.
- The descent from a stored state ended 3.4e-9 from a reference that began at the true eigenvector, and so did its twin. `exact`'s tolerance leaves 5e-12 at the first step, and the path multiplies that,
  as it does a nudge of 1e-15 to the reference. At equal parameters the error is 6e-12. So the reference now begins at the stored amplitudes, which are compared with the eigenvector by themselves.
- The first client took a returned status of `stopped` for an end, and called `analyze` wrongly. So the first record shows values, bits and kept steps, but not that every run ends.

Another model read the first two changes, and judged them as strict as what they replaced.

## Not checked

- P3, P12, P13, P14 and P16: wide gates and indices above 31 bits, peak memory, long runs, secrets, and readers of files. Nor the brief's sizes, or its demands on the design.
- Faulty processors, and damage in memory, on the wire or on disk. Full disks and stores. Writes lost in a power cut, since a kill leaves the page cache whole.
- Rolled-back disks and ledgers, the loss of most of etcd's members, a site's etcd, a shard folder, `saves_on_nodes`, `cluster import`, and an unmounted store.
- The refusal of a step for lack of ranks or memory (P11), the limit of 20 retries, priorities, spares, zones, and the times in which faults are noticed.
- Handovers and positions saved inside a step, since steps were too short. [An earlier record](record-0.5.0/earlier.md) has both. A `simulate --run` was too short to be struck between its stages.
- Other thread counts and instruction sets, `--replan`, runs of earlier formats, half and even storage, irreps, kept copies in a sector, several trained states, and the adapters.
- The result of a run that was asked for half its steps is checked only by its steps and its status. So an error planted in such a spectrum was missed, in the record that was cut short.
- The paths of Adam, L-BFGS and SPSA are compared only with their twins', and `solve`'s amplitudes are not derived from its parameters a second time.
