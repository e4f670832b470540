# One ledger, and no step lost while a copy survives

## Problem

Three ways to lose a confirmed step were left under default settings.

1. `cluster init --hosts a,b,c` chose a ledger folder and never checked that it was shared. On local
   disks all three coordinators led, and losing one machine made its runs vanish.
2. With etcd, C was down from step 10, A and B went on to 30, and B was rolled back. Without A, and
   with no witness to object, B and C assumed a power cut and started. A then came back with its old
   log. Raft takes equal terms and indices for equal entries, so the members diverged for good.
3. A directory ledger had one copy of the newest entry.

[etcd-membership.md](etcd-membership.md) had accepted the second as a limit. Its mistake was to take
the absence of an objection for proof.

## Proving that a folder is shared

| Option | Why not |
| --- | --- |
| Look at the file system's type | NFS can be mounted from different exports, and a local path can be shared between containers |
| A random identity in the ledger, compared between coordinators | A copy made with `rsync` has it too, and three first starts race to write it |
| Prove it afresh before every term | A shared ledger could no longer be led by its last coordinator |
| Assume that coordinators on one host share | Wrong in containers, and one more case |
| **Read each other's fresh object, and keep notes of it in the ledger** | Chosen |

Only the last was built. A ledger can be led if it has notes for a majority. An unshared folder gets
none, and an empty mount point has none, which is why they are read again before each election. Their
names cover an inode's change time, so a copy of the folder voids them. The price is that a first start
needs a majority. Three or five machines now default to etcd, which needs nothing shared.

## Who can vouch

Vouching has since been deleted: [no quorum starts without a member](bugs/ledger-K1-rollback-unnoticed.md).

| Option | Why not |
| --- | --- |
| Any witness that does not object | B's and C's own nodes are witnesses, and they lack the steps for the same reason as their logs |
| Any member that stayed alive | C may have been cut off or frozen, not down |
| Any worker that does not object | It may have left at step 5. It also wrote its position only every 5 s, so the last steps had no witness |
| A set of witnesses in the ledger, changed by joint consensus | Closes every case, but a partition that takes one member and the workers stops the majority's side |
| **Workers record first, coordinators' nodes second** | Chosen |

Only the last was built. The order is all that is needed: a worker that left is behind the
coordinators' nodes, and one that was there at the end cannot be. The file's format did not change.
Vouching counts only while the worker is connected. Testimony used to pass through a file, where
a rollback would have brought an old voucher back.

Workers alone proved too strict. A test that restarts B while C is down hung, though A had watched it
all. So a running member also vouches, if its supervisor was never frozen and has found the missing
members' ports closed at every look since it last served. A timeout proves nothing, and does not count.

What is left is the case that the fourth option would close. If the workers are cut off at the very
moment to which a disk is later rolled back, the survivors hold the same bytes as after a power cut at
that moment, from which they are required to go on. No rule on those bytes can do both.

## Keeping a diverged member out

| Option | Why not |
| --- | --- |
| Compare logs when it returns | An etcd that was only frozen or cut off returns without asking its supervisor |
| Remove it from etcd's membership once the others have a quorum | It can win an election before that, and after the next power cut its log looks the newest |
| **A generation on disk, with peer certificates derived from it** | Chosen |

Only the last was built. TLS refuses the old member from the first packet, so nothing races. Generation
0 uses the old key, and existing data needs no migration. A member whose log ends no later than the one
that the others went on from is a plain laggard, and keeps its disk. At first a generation knew only its
parent, so a member that slept through two would have been emptied for nothing. It now lists its past.

Reading the rules again for "the newest log is outvoted" found two more cases with all members present.
After `regroup_s` every member started, even if the newest was hung. And a member whose etcd failed twice
counted as empty, also on a full disk or a bad flag. Now the others start only if they cannot outvote it.

## Damaged entries

A folder now holds each entry twice. Two copies in one file would have saved a sync, but changed the
format. In etcd the reader already tried other members, but gave up if the intact one was away, and went
back a step. It now waits. History pages still have one copy in a folder: they hold no state.

## What failed

- **Two empty members each waited for the other to revive.** They sorted the same reports in the order
  in which each had heard them. The unit test gave all members one dictionary, and could not see it.
- **An operator's word was obeyed by one member alone**, which began a generation from its own log and
  shut out a better one that returned a moment later. It now takes a majority that answers.
- **etcd's error was empty for some bad settings.** It logs those as warnings, and we asked for errors
  only. On a full disk the log file is empty too, so the supervisor reads a pipe.

## Cost

Two runs each, on a shared machine with a load of 25, so the ranges are wide.

| Median | Before | After |
| --- | --- | --- |
| A step of 10 qubits on etcd, no worker (`one-ledger/measure.py`) | 5.9 and 6.7 ms | 6.6 and 11.2 ms |
| The same with a worker | 6.0 and 9.7 ms | 9.8 and 12.4 ms |
| A commit of 75 kB to a folder (`python -m journal.ledger.measure directory 2000 9`) | 1.2 to 1.9 ms | 2.2 to 2.9 ms |
