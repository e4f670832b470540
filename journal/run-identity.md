# A run's storage belongs to its identity

## Problem

In 0.2.0 a run's log, objects and shard files lay under its name, and a name can be used again. Each
late writer had been given a check of its own: the head of the last entry, a suffix for pages, a second
read before `grow` discarded a plan, a mark for the deleter, and `spent_epochs` for shard files. One was wrong.
Reading the log cleared the first check, so a leader that slept between a read and its write replaced a
finished run of another problem, whenever that run's log was as long. Two more were wrong by design: `grow`
checked and then discarded, and a private run had no `spent_epochs`.

## Options

| Option | For | Against |
| --- | --- | --- |
| Mend the cleared check | One line | Leaves five checks, and the next kind of write needs a sixth |
| Bind every write in the back end: a descriptor for a folder, a compare of the creation revision in etcd | No new layout | Written twice. A folder whose files are replaced keeps its inode. Shard files are not covered |
| Never remove a name's log, and let the next run continue it | Numbers never come again | Objects need the identity anyway, and a user can remove a private run's log |
| A name points to storage under a random identity | Written once, above both back ends. A late write has no path to the next run | A new format, and one more read for each opening |

We took the last, and removed all five checks. These were judged on paper; only the last was built.

A hash of the inputs and the creation time had served as the identity. It rests on a clock, so new runs get a random one.

### Older runs

A migration would have to write the pointer into the name's log, which is itself a late write by name. So older runs
stay in the name's log, and that log is made safe instead. On a cluster it is never removed. In a user's folder it is reached
through descriptors that were opened at the first read, which the pointer needs in any case. Their shard files have no
identity in their names. There the agent lists first, then checks whose folder it is, and then removes by names that never come twice.

The pointer is an ordinary entry of format 3 in the place where 0.2.0 looks for a run. So that release says "Upgrade qshard",
and does not start a second run beside it.

### What we got wrong on the way

- One pointer entry looked enough. But if both its copies are damaged, the log falls back to the entry before, which says
  that the name is free. So it is written three times, and has as many copies as a manifest.
- Deleting by a write to the name's log would let a replaced leader delete a run that the next leader had resumed.
  0.2.0 did so, and removed the shard files first. A deletion is now a write to the run's own log, and competes with every other.
- We first meant a returning node to remove whatever the ledger does not know. A ledger that is restored from a backup, or two clusters
  with one shard folder, would then lose live files. So a name records its deleted identities, and only those go. The price is that
  files which a node missed under 0.2.0 stay.

## Repeated requests

A client repeats a call whose reply was lost. `Submit` then reported from the step of the repeat, restarted a run
that had been stopped, or created a deleted one. Tests of the other calls showed the same for `Stop`, `Simulate`, `Drain` and `Lift`.

| Option | Judgement |
| --- | --- |
| The leader remembers its replies | Lost with the leader |
| A table of requests in the leader's log | Not atomic with the change, which is in the run's log. Used for drains, whose change is there |
| The client names the version of the run that it saw | A repeat cannot tell its own change from another's, and two honest clients refuse each other |
| A receipt in the entry that makes the change | Taken. Receipts are a paged list like the steps, so none expires |

Receipts go with their run, so they cannot stop a second creation. For that the client names the vacancy that it found.

Three cases were not obvious:

- A `Stop` that finds the run at rest needs a receipt too. Its first copy may arrive after the run was resumed.
- A `Stop` whose write had an unknown outcome leaves the job running, perhaps with the receipt in its log. So a repeat acts again
  while its receipt is the newest.
- A replaced leader can record a request after the next one has read the run. That one would overwrite the change, and
  then answer the repeat from the receipt. So a job that meets an unknown receipt ends the term.

The simulation of the leader then found that a watcher of a stopped run was
told "interrupted" if another client resumed it during the read.
It also found that a running job took a new goal even if the write of that goal and its receipt had failed. If somebody then
stopped the run, the repeat restarted it. Now the run goes on with the goal in its log. And another client could start a run between its creation
and its receipt, so that its creator missed the first steps. Whoever found no run is now told all of them.

## History

An entry had two copies in a folder, and a page of history one. Readers skipped a damaged page in silence. Pages now have two copies,
and a gap is a value that reaches the client. The problem and the plan keep one, since both can be made again.

## Results

We ran 51 tests of `test_late_leaders.py`, `test_repeated_requests.py` and `test_lost_files.py` against 0.2.0. There 46 fail on the fault that they
describe, two need a new fault point, and three pass.

Milliseconds, from one run each on a shared machine, with 200 runs in the ledger and three etcd members on loopback:

| | Folder, 0.2.0 | Folder, now | etcd, 0.2.0 | etcd, now |
| --- | --- | --- | --- | --- |
| Create a run (median) | 11 | 19 | 23 | 32 |
| Open one (median) | 0.2 | 0.6 | 2.7 | 4.1 |
| Commit (mean of 640; the differences are noise) | 2.7 | 1.9 | 4.8 | 4.5 |
| List the runs, the first time in a term | 7 | 74 | 6 | 531 |
| List them again | 6 | 14 | 6 | 12 |

The first listing reads every name's log, deleted runs' too. History takes twice the disk in a folder.
