# Importing an old ledger

Two histories of one ledger can leave the same disks and want opposite winners, so [generations](ledger-generations.md) keep both. This is how an old folder gets into the ledger in use.

## When one run may replace another

Run A contains B if they began as one run, B's receipts and replans begin A's, B is no further on, A has no later replan before B's last step, and A can still read every step that B can.

| Choice | Why |
| --- | --- |
| Receipts are compared by request, not by step | A client may repeat one request on both sides |
| Replans are compared as notices | Runs of early formats have no receipts |
| Readable steps count | One rule then covers lost pages. A damaged copy never displaces an intact one, and an intact one heals its damaged twin |
| A fork gets a new identity, and keeps the first as `origin` | A repeated import must know its own earlier copy. A hash of inputs and creation time needs no field, but two runs can share it |
| Forks are named `NAME.forkN` | Kin are found by name, with no index to keep |
| A deleted run returns under a new identity | Orders to remove a deleted run's files are valid for ever, and may arrive late |
| Pages get a suffix from the entry's hash | Rival imports and the leader never write different bytes under one name, so nothing is locked |
| The import writes the lease itself | That ends the leader's term, and its successor inherits the queue. A message to the leader would have been a second path, of no use at a cold start |

## Two paths

Run by run, entry numbers start again, tombstones stay behind and unreadable runs cannot be carried. So the first import of a generation copies keys as they are, in
transactions of 512 KiB. Each checks a token in `/copying`, so a copier that was overtaken writes nothing more.

## Reading members

`--offline` used to run an etcd on a copy of each member, and ask all for each answer. Now the bbolt file is walked directly, and etcd runs only to apply the end of a log. Members exchange a hash
for each key, and values come from the local copy wherever it has the winning one.

We first took the majority's word on each key. Tests that spoil one of three databases, beside a member that lags, showed four things wrong with that.

| Mistake | Rule now |
| --- | --- |
| The laggard and the damaged member both lack the newest entries, and outvoted the sound one | Only the newest copies vote on whether a key exists |
| A page under a damaged key still matches its value's hash | The envelope is checked too, which covers the name |
| A damaged key could be of no log at all | Such a key is dropped |
| A damaged page brought deleted entries back | Each log is trimmed to three, and its counter is worked out from them |

An outvoted copy is still imported by containment, since what passes its checksums is real. After that, 6,000 single flips in keys, revisions and page headers lost no key
and brought back no run. Those that make a database unreadable count as passed. Some left a key that no name points to.

## Speed

[`measure.py`](ledger-import/measure.py), once, with three members on four cores and one disk of a crowded machine.

| 1,017 MiB in 1,000 runs | Seconds |
| --- | --- |
| Opening three copies after a kill | 6.5 |
| Comparing 12,000 keys | 0.1 |
| Copying in bulk | 35 |
| Plain synced writes of as many bytes: a log and a database for each member | 14 |

That is 25 MiB/s in all, against 10 for the first trial, which went key by key. A ledger of three runs takes 0.8 s. We did not profile the rest. etcd's JSON gateway is the suspect,
and gRPC would be a new dependency.

## Random histories

`tests/storage/histories` judges by what each member was seen to serve, which goes back with its disk. All energies are equal, so that only the rule about replans can save a step.

The first three histories made no fork at all, and would have passed with almost any import. Two composite faults now aim at forks: a lone snapshot that serves beside the others, and
a majority that goes back while one member is cut off. On eight seeds that had forked, an import that keeps the first ledger lost a step or order in eight, and "longest wins" in five.

153 seeds passed, with 1,836 drawn events, 4,281 requests and 29,572 steps, and 56 of them ended with a fork. On a starved machine, five more were cut off after 420 s, and
[one did not start](bugs/ledger-starved-members-found-no-generation.md). No seed has found a loss. The one that we found came from reading: a leader of an earlier generation could append to another history that had reached the same entry number.
Random histories have no such leader, so that one is scripted.

## Damage that meets an import

Two independent tests, by models, found eleven bugs in the new code, most of them where damaged bytes meet an import. The random histories damage no bytes, so they found none of those.
Reading left five more leads. We forced each in a test, and all five were real.

| Fault | Rule now |
| --- | --- |
| [An earlier sealed folder spoke for a damaged log](bugs/ledger-earlier-folder-speaks-for-damaged-log.md) | A member counts only if all its files of that generation are sound |
| [A sound copy returned after a damaged one, and was not read](bugs/ledger-sound-copy-returns-unread.md) | The record names the members that gave no copy, and each mends the ledger when it returns |
| [The alarm believed a claimed index](bugs/ledger-flipped-applied-index.md) | The record's position is what logs bear out. The claim has an entry of its own |
| [Replaced entries lent their term](bugs/ledger-replaced-entries-lend-their-term.md) | They are forgotten, as etcd forgets them |
| [A lone member skipped entries](bugs/ledger-lone-member-skips-entries.md) | The applied index is that of the entry which wrote the last value |

Two of them had other options, which we rejected without building them.

| Option | Why not |
| --- | --- |
| Verify a lone copy, and read later ones only if it fails | A flipped key can hide a whole run, and leave nothing to fail |
| Import every returning folder as a fork | Each member that returns after `sole-survivor` would bring back the runs deleted since |
| Have every node mend from its folder after every start | Each would read the whole ledger again, though the import has compared them all |
| Always apply the log from its last snapshot | A write that once failed its comparison could pass against the later database. From the last value on, only deletions are repeated |

An index that flips downwards is left alone. etcd then repeats entries, but appends fail their comparisons, and the rest are repeated in order. In the test, a whole log applied twice leaves every value as it was.

A name whose log was lost forgets its earlier deletions. So a mending folder creates no run under a name that has had one, and is then kept as `superseded`.
As in any import, the unconfirmed end of its log counts too.

A third independent test found that [a mending folder went too soon](bugs/ledger-mending-folder-removed-too-soon.md), and that the check of the index
[made a start after a deletion copy every folder](bugs/ledger-start-after-deletion-copies-folders.md).

A returning folder [now mends before its member joins](bugs/ledger-serves-before-a-returning-folder-mends.md).

## Reading an import back

Two bugs of the copy in bulk erased whole runs, and their folders were then removed: [a late request](bugs/ledger-late-request-erases-import.md), and [an interrupted copy](bugs/ledger-interrupted-copy-erases-ledger.md).
So every import now ends by reading each old copy by itself, and looking for each of its runs in the ledger. Comparing the chosen keys would be quicker, but would miss a wrong choice.
A folder also outlasts its import by one generation.

The costs below include those of [the wider alarm](ledger-alarm.md#what-later-testing-changed) and of other fixes since 0.4.0. Three coordinators and a worker shared one quiet machine of 32 vCPUs, and the two versions took turns.
The run is a whole `train` command of 1,000 steps of LiH on one rank, so it shows what a commit and its report cost.

| | 0.4.0 | After |
| --- | --- | --- |
| The run, with a ledger folder | 4.34, 4.82, 4.57 s | 6.11, 6.37, 5.76 s |
| The run, with etcd | 15.1, 15.2, 15.5 s | 17.1, 17.2, 17.7 s |
| `cluster up` after `cluster down`, median of six | 3.0 s | 3.1 s |
| One `etcd/` after two cold starts | 123 MiB | 184 MiB |

They were timed again after the tallies and the position's write at each heartbeat. All four nodes shared four vCPUs of a machine whose other cores were busy, and the versions took turns.
In all twelve clusters, a run that was resumed after two cold starts had the energies of its twin, to the bit.

| | 0.4.0 | After |
| --- | --- | --- |
| The run, with a ledger folder | 5.0, 4.8, 4.7 s | 6.9, 6.8, 7.0 s |
| The run, with etcd | 16.6, 14.6, 14.5 s | 16.3, 17.9, 16.5 s |
| `cluster up` after `cluster down` with a folder, median of six | 2.2 s | 3.4 s |
| The same with etcd | 4.4 s | 6.3 s |
| An idle cluster with a folder: processor time each second | 42, 40, 43 ms | 48, 49, 45 ms |
| Its writes each second | 13, 15, 15 kB | 37, 33, 38 kB |
| The ledger folder | 716 KiB | 768 KiB |
| One `etcd/` after two cold starts | 123 MiB | 184 MiB |

## Histories that timed out

Two batches of the histories with delays and damage passed only 10 of 19 and 1 of 32 seeds, beside other work at loads of up to 480. A model then played the same seeds with a core for each: of 5077 and 6000 to 6045, all passed but 6009.
That history empties every disk, so there was no key to damage, and the test refused its own empty result. An empty ledger now gets a run first.

The timeouts came back when a whole CI run began beside four further seeds. The three that were measured got at most a tenth of a core each, with 9 to 17 threads waiting to run. Two of the four passed, in nine and ten minutes against a usual minute and a half.
The other two missed the 150 s in which a cluster must settle: members gave up a generation while its slow import was under way. We count that among the [open costs of starved cores](bugs/tests-starved-members-miss-a-deadline.md), and did not change it. No failed seed reported a loss.

A check of large entries in etcd likewise gave no verdict twice, since its run had not reached step 131 in 150 s. That took 42 s on four shared cores and 72 s on one, with steady progress. Its failure was not reproduced.
