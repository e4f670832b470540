# Import old folders instead of choosing between them

## Problem

After a start without a quorum, 0.3.0 picked one member's Raft log, went on from it, and set the others aside.
[That rule](etcd-membership.md) grew a case for each bug: recorded member lists, revived members, turns at starting first, tests for splits.
Nearly every addition caused the next bug. Three were still open, and two of them lost confirmed steps:

- [A lone snapshot led with its old cluster file](bugs/ledger-lone-snapshot-with-its-cluster-file-leads.md).
- [A second growth set a restored ledger aside](bugs/ledger-second-growth-onto-old-folders.md).
- [An undone shrink waited as if it were a split](bugs/ledger-undone-shrink-is-taken-for-a-split.md).

The first two can leave the very same disks, and want opposite winners. So no rule for choosing can be right.

## Decision

Every start without a quorum founds an empty etcd, a *generation*, and imports the old folders into it. The invariant:

> A node gives up a copy of a run only when its own disk holds a ledger that has imported it, and an import replaces a run only by one that contains it.

Power cuts, restores, growth, shrinking, a replaced host, `sole-survivor` and the upgrade from 0.3.0 all take this one path.

| Option | Outcome |
| --- | --- |
| The newest log wins, as in 0.3.0 (commit 2b308c98) | Loses steps, as above |
| The longest history of each run wins, and tombstones cross forks | In a model, it lost steps to a tombstone, and without tombstones to a replan |
| Import only after a changed cluster file or `sole-survivor` | Cold starts stay quick, but the choice of who starts first stays too, as a second path |
| Import at every start without a quorum | Chosen, on the condition that 1 GiB takes under two minutes |

## Figures

From `ledger-generations/measure.py`, with three members and their supervisors on four cores and one disk of a busy machine. The releases took turns.

| | 0.3.0 | With generations |
| --- | --- | --- |
| Median commit of 72 kB, in three rounds | 16.4, 10.1 and 10.2 ms | 11.7, 10.3 and 10.7 ms |
| Serving after a power cut, with a small ledger | 2.3, 2.3 and 2.5 s | 1.3, 3.0 and 2.0 s |
| The same with 1 GiB, once | Not measured | 37 s, and the old folders were gone after 73 s |
| Kinds of waiting in the manual | 15 | 9 |

## What the model had left out

| Matter | Treatment |
| --- | --- |
| Unconfirmed ends of logs | The whole of the most up-to-date log is imported, as Raft would have committed it. A longer log of an earlier term counts as covered |
| Writes during the import | Coordinators outlive a generation, and the next has the same addresses. A `put` is not read back, so a half-filled etcd could acknowledge a page and then be abandoned. So each request carries a comparison with a key that is written last |
| A leader that outlives its history | An entry's number alone does not show whose successor it is. So each write also checks that the generation is the one in which the log was read |
| A founder that wakes late | Its requests compare with a key that only its own generation has |
| A first member that restarts empty during the import | It would be a voter that has forgotten. Each supervisor has a ticket that is good for one founding |
| A crash during the import | The unfinished generation has no record, and so counts as empty. Its sources are still sealed |
| Damaged bytes | The import compares the copies. A folder that holds anything never counts as position zero, and a damaged one is kept as `superseded` |
| Most disks empty | The model went on from the last one. We wait for `sole-survivor`, as before, since a wrong `--data-folder` looks the same |
| Another cluster's folder | The model merged everything. We kept the ledger's identity and its wait, since a merge would start the other cluster's runs |
| A full disk | Sealing is a rename, and frees etcd's spare 64 MB. The founder needs no member of its own, so room on a majority is enough |

## Wrong guesses

- We expected the code to shrink by some 650 lines. With the import, the alarm and the shards' owner, it grew from 3,920 lines to [well over 5,000](#trying-to-shrink-it). The decisions did shrink, with `rejoin.py` going from 302 lines to 135. But reading, comparing and merging stopped databases took far more than the 400 that we had guessed.
- We meant to hold coordinators back by having members abstain. Only reads ask for votes, and a lone member is never asked.
- Wrapping each request in an outer transaction looked simplest. As far as we know etcd, it then counts nested reads as writes, and nested puts as free of the quota. We did not try it, and add to the request's own comparisons instead.
- A ticket was first renewed when its member next stopped. A running member was then invited under a ticket that it dropped on the way in, and two members proposed generations to each other for ever.
- A member without a ticket did not seal its files, while the founder waited for all seals. The random faults on five members found that.
- A member that kept restarting on a full disk never sealed its files, and one on a read-only disk could not. The first now looks at the others after a failure, and the second is read in place.
- First members trusted the next database that they were sent. One that was paused at once then vouched for a damaged copy.

## Trying to shrink it

We count all lines of `cluster/etcd/` and `storage/etcd/`, with `alarm.py`, `witnesses.py`, `run_import.py`, `containment.py`, `shard_owner.py` and `backups.py`.
The same parts of 0.3.0, with `folder_users.py`, have 3,920. We began at 5,420, and ended at 5,525: the attempt failed.

| Attempt | Outcome |
| --- | --- |
| One class opens a generation's folders for cold starts, late imports, `cluster import` and `--offline`. Two import functions became one, and the rule for unopened folders, the merging of proven positions and an unused way to end a log went | Kept. It also gave the last two a fix that only the first had. Together with the [five fixes](ledger-import.md#damage-that-meets-an-import), 5,527 |
| One check of a value's hash, for the audit and the import | Built and dropped: 12 lines went, and 12 came |
| One pair of methods for the labels of a copied database | Kept: 5,521. Finishing the fixes added the rest |
| A search for repeats of three lines or more, and for unused names | One true repeat, the six lines that address a supervisor. One unused field, which old labels have |

These were only read and counted.

| Candidate | Lines | Why it stays |
| --- | --- | --- |
| The bulk copy, beside the import by runs | 70 | Only it keeps entry numbers, tombstones and unreadable runs |
| Refuting an index by another copy's revision | About 25 | A member that was just sent a database has no log to check it by |
| Remote copies | 68 | Without them no two databases are compared |
| Majority reads, votes and audits | 496 | Generations deal with stopped members. These deal with damage in running ones |
| Two pools of idle connections, and two small readers of protobuf | About 60 | A shared pool needs as many lines. One reader must stop at damage, and the other must raise |

Generations replaced the choice between histories, which was a small part of the code. Getting back to 3,920 would mean giving up the defence against damaged databases.

## What it costs

- A cold start needs room for a second copy of the ledger, and each interrupted one leaves a partial copy until one succeeds.
- An imported folder's deletions are applied only [where that is provably safe](bugs/ledger-right-folders-revive-deleted-runs.md). The ledger's own [hold against it](bugs/ledger-deleted-run-returns.md).
- The record keeps about 30 bytes for each generation, for ever.
- 0.3.0 cannot go on from a folder that this release has started.
