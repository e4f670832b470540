# Two earlier records of clients under faults

Both were made while 0.5.0 was being built, before [the record of the release](../record-0.5.0.md). Their scripts were not kept.

## Problem

Stores, second copies, audits, permits and a new schedule had been tested only by those who wrote them. So a model that wrote none of that code
listed the promises, recorded clients under faults, and judged the record with a checker that shares no code with `faultlab`.

## Method

Five nodes ran in network namespaces, with the default timeouts except `set_aside_s = 8`. Six clients used the API and the command line at once, on four shared run names:
`train` (Adam, L-BFGS, SGD), `exact`, `simulate --run`, `evaluate`, `analyze`, `sweep`, `status`, `history`, `stop`, `resume`, `delete`, `verify` and `drain`. Problems had 10 or 12 qubits.

Faults were drawn for about 200 s: kills and pauses of processes, nodes and leaders, cuts (one-way too), SIGTERM, empty and old disks, and restarts of all nodes.
Stores also lost all machines, which came back with other names and addresses. MinIO was killed, paused and cut off, and the folder was hidden under an empty mount.
Then every run had to finish. A last loss followed, of all machines for a store and otherwise of one worker's disk.

| Promise | What the record must show |
| --- | --- |
| 1, 2, 15 | Energies, gradients, amplitudes and overlaps are within 1e-10 of NumPy's and PySCF's, for the problem that was sent |
| 4, 5 | A reported step is in every later history, with its time of commit. No read goes back |
| 6, 8, and a schedule changes no bit | Steps, parameters and optimizer state have the bits of undisturbed twins |
| 7, 10 | Every call ends, no run fails, no log has a traceback, and all runs finish once the faults end |
| 9 | Steps arrive once and in order. A stop, a deletion or a new length stays until another command changes it |
| 11 | Each change in the number of ranks is announced |
| A store outlives all machines, and copies outlive one disk | After the last loss `verify` finds every file without a repair, and `analyze` is right |
| Audits | They change no bit, and accuse no sound machine |
| Permits | With all disks empty and no note, etcd waits for `cluster found` |

## Results

| Ledger | Commit | Calls | Steps told to clients | Faults | Audits begun | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| A store in a folder | `7c4827fd` | 552 | 1,951 | 12 | 17 | 0 |
| A store in MinIO | `7c4827fd`, `44550976` | 747 | 1,025 | 29 | 16 | 0 |
| Own etcd, no shard folder | `7c4827fd`, `44550976` (twice) | 803 | 1,369 | 27 | 35 | 0 |
| A ledger folder | `7c4827fd` | 903 | 2,560 | 18 | 30 | 0 |

No promise was broken. The checker was given 15 kinds of planted error, such as one wrong bit, a repeated step, a stale status and a lost file, and found each in every record that had such a call.

The machine was heavily overloaded, so these records are small and say nothing about times. A first try with all four ledgers on three busy cores committed no step, and was given up.
The first record of etcd drew no fault of a leader, so the later ones drew the heavy faults first. Only the last, of 15 s, removed the notes, and so tested the permit.
No record of the folder store drew a kill or pause aimed at the leader, though three faults took all its nodes. Single ranks were seldom hit.

## Not checked

- That audits find a faulty processor, and `resume --from-audit`. No machine computed wrongly.
- Damage in memory, on the wire or on disk, full disks and stores, and writes lost in a power cut: kills leave the page cache whole.
- Handovers, saved positions, overlapped remaps and a simulation that goes on from a stage. The problems were too small for them.
- `solve`, ADAPT-VQE and optimised orbitals, a shard folder, `saves_on_nodes`, a site's etcd, `cluster import`, and restored ledgers.
- Promises 3, 12, 13, 14 and 16.

## Fault tests that were changed

The same model read the changes from 0.4.1 to `7c4827fd` in 20 files of fault tests. It found no limit, seed or workload that was loosened. Two expected failures became tests that ask for something else, as the manual now says:
a deleted run that may be wanted comes back as a stopped `NAME.fork1` (`test_late_deletions.py`), and empty disks with no note wait only with `needs_permit` (`test_traceless_faults.py`).

## A second record: lent psi, kept states and spare memory

Another model, which wrote none of that code, recorded the Python API on five nodes in network namespaces, with a ledger folder and `set_aside_s = 8`. The builds were from `0ae0a352` to `dc3af32e`.
Circuits had 24 complex or 24 and 25 real qubits, with 12 orbitals of hydrogens. They were planned for 4 ranks and trained by Adam. The stored plans showed which levers they took.

| Promise | What the record must show |
| --- | --- |
| 1, 2 | First steps, gradients, and the variance and amplitudes of trained states are within 1e-10 of release 0.4.1. A `Loss` is within 1e-10 of Qulacs with PySCF |
| 4, 9 | Steps arrive once and in order, and the history has exactly those, with their times |
| 7, 10 | Every call ends, `verify` finds nothing, and no log has a traceback or reports damage |
| 8 | Steps, parameters and analyses have the bits of an undisturbed twin, on any ranks and with any spare memory |
| 11, 12 | What cannot fit is refused with the numbers. Spare memory goes to another job after a step, and comes back |

| Plan | What happened to the run | Steps with the twin's bits |
| --- | --- | --- |
| Lends, 4 marks, saved states | A handover, killed and paused leaders, the loss of the leader's machine, a restart of all | 16 of 16 |
| Lends, 3 marks | A run and a request took its spare memory, with a leader killed meanwhile. Then 1, 2, 3, 5, 7 and 8 ranks, and smaller and unequal machines | 24 of 24 |
| The same, real | Four handovers, and a SIGTERM | 12 of 12 |
| Lends, 4 marks | Five notices without a spare. Four went on from saved positions, also after a restart of all and a new leader. A smaller machine began the step again | 7 of 7 |
| Lends, 3 marks, in three runs | Three ranks killed, two ranks and a machine paused, two handovers, and one pair's flows capped | 24 of 24 |
| Four lent stops, 3 marks | Two handovers. The client's planner was forced, since it takes no four stops at this size | 5 of 5 |
| A tour in place, with one mark and with none | Handovers, a lost machine, a killed leader, and then 3 ranks | 13 of 13 |
| A `Loss` of the energy, the variance and a fidelity | A handover, a killed leader, and then 3 ranks | 6 of 6 |

No value was wrong, and no step was lost or repeated. The largest difference from the other simulators was 4e-14. The checker found a planted wrong bit, a repeated step and a lost history in each record.
Seven random circuits of 18 or 19 qubits got marks by `spare_memory_gib`. They agreed with Qulacs to 4e-14, and kept their bits on other rank counts.

- **Fixed:** [a client reused a plan for other machines](../bugs/client-reused-a-plan-for-other-machines.md).
- **Fixed later:** [progress stopped under a loss](../bugs/progress-stopped-under-a-loss.md). It changes no value.
- **As documented:** on machines of 0.5 GiB a run that lends psi was refused, and `resume --replan` then went on.
- **Open, and costing only time:** [a run stays crowded after a machine returns](../bugs/crowded-run-stays-short-of-spare-memory.md).
- **Fixed later:** [a sound link was called 13 times slower](../bugs/extra-flows-made-a-link-look-slow.md).

The recorder first looked for ranks at the wrong depth of the process tree. Its kills and pauses of single ranks then hit nothing, and some other faults hit a spare. Those are not counted above, and only the fifth row hit single ranks.

### Not checked in the second record

- That a survey gives a slow pair more flows. The capped pair had 16, but so had a pair that was not capped. That home was a stop of the tours was not confirmed either.
- Damage in copies and lent blocks, faulty processors, partitions, full disks, etcd and stores.
- Peak memory against the forecast, other thread counts and instruction sets, over 8 ranks, sectors, ADAPT-VQE, and promises 3, 5, 6 and 13 to 16.
