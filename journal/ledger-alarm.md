# From a recording round to an alarm

A snapshot leaves no trace when it is restored, so only somebody outside etcd can know that it has gone back.

## The problem

In 0.3.0 the leader had most workers sync the ledger's position before it reported a step, and etcd's supervisors listened for those records before they started. After that start nobody looked again.
So every witness was in a race with the start, and each fix of that race made a bug:

| Step | Result |
| --- | --- |
| Listen for 2.5 heartbeats | A reboot closes no connection, so [workers came too late](bugs/ledger-rebooted-member-started-before-workers-testified.md) |
| Workers call a silent coordinator afresh | [The calls piled up](bugs/ledger-calls-pile-up-at-a-paused-coordinator.md), [lookups held up every step](bugs/ledger-redials-starve-a-small-workers-record.md), and [clients still came too late](bugs/ledger-rebooted-member-starts-before-a-client-testifies.md) |

## The decision

A start no longer discards any folder, so it need not be held back. The coordinator checks instead: before it leads, at each heartbeat, and before it serves a node or client. A late witness then stops a leader, and there is no race to win.
A position names its generation. A bare Raft position would not do: a member that is rolled back to (3, 100) is at (4, 101) after its next election, which ranks above a witness's (3, 500).

| Question | Rejected, without building it | Chosen |
| --- | --- | --- |
| What does `sole-survivor` silence? | The positions heard so far: each worker that was away would stop the cluster again. Every unknown generation: that would hide the next rollback | A count of overrides, in the ledger and in each record. It goes above the highest one heard, since a restored backup has forgotten the later ones |
| Who is refused? | Only the witness: others would go on getting old steps | All. The term ends, and the next process does not lead |
| A node's folder once served another cluster | Heeding it: one new worker could stop a sound cluster | A record has eight digits derived from the secret. Those of 0.3.0 have none, and are heeded unless the folder's lock file shows another secret |
| A client's file lists other members | Always refusing: a `train` would not outlast a resize, as it does in 0.3.0 | It is served if it shows a position that the ledger covers. A node is not, since its record may be as old as the snapshot |

A node's record can now be a heartbeat old. A client's cannot: its answers wait for a position that was read after their commit, while the run goes on.
Our first version sent them anyway if etcd was silent, and did not count the leader as a witness. Then etcd could go back under it, and it would have overwritten its followers' records. We found both by reading.

What is given up: the old ledger serves those who know no better until a witness reconnects, which fresh calls had cut to four heartbeats for workers. A snapshot that includes a running member's memory stays in its generation, and is noticed only while its log is behind the witness.

## Cost

Three etcd members and two workers of one rank each shared three cores of a crowded machine, with the default timeouts. Each trial trained the tests' 10-qubit problem for 200 steps on a fresh cluster, and the two versions took turns.

| Median of each trial, in ms | 0.3.0 | With the alarm |
| --- | --- | --- |
| From one committed step to the next | 36.1, 31.1, 25.6 | 17.5, 21.7, 16.7 |
| From a step's time stamp until the client has it | 35.8, 30.6, 25.2 | 23.1, 30.8, 22.3 |

All six runs had the bits of a twin without etcd, and the same energies and parameters as each other. The newer version also has generations and other changes, so the gain may not all be the alarm's.

## A node that has just joined

At first a node learned the position only at a heartbeat. One that joined, did ten quick steps and lost power within that second had no record at all.
An older bug's script showed it, since it found no `ledger.position` to damage. The leader now also sends the position when it admits a node.

## What later testing changed

The count of overrides [became a time stamp](bugs/ledger-old-override-silences-later-witnesses.md), [workers sync the position](bugs/ledger-workers-record-lags-a-report.md) before a report again,
and [every kind of ledger](bugs/ledger-folder-rollback-unnoticed.md) has the alarm.
