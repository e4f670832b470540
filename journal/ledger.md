# A log that can be trimmed and still fence

## Problem

A commit is one create-if-absent write of the next number. But 20,000 entries of 76 kB are 1.5 GB,
so old ones must go, and a deleted file's name is free again. A coordinator that slept through
three commits would create entry n a second time, and report a step that nobody will ever read.
Checking first does not help, since it can sleep between the check and the `link`.

## Options

| Option | Why not |
| --- | --- |
| Keep an empty file for each old number | An inode a step for ever, and a million a fortnight for the leader's heartbeat |
| Check a floor after linking | Safe for readers, but the number was in fact taken twice, and the writer cannot tell whether it won |
| Folders of entries, renamed away when old | Creating the next folder has the same race as creating the next entry |
| Remove the sleeper's draft | chosen |

These were weighed on paper. A writer makes its draft, then lists the folder to see that its number
is next, then links. Whoever drops an entry first deletes the drafts for it. If the sleeper's check
passed, its draft existed before the entry did, so the trimmer saw it, and the late `link` has no
source. With that deletion taken out, 4 of the 12 sleeping-writer tests fail. In etcd a key that
holds the next number does the same job.

## Each entry is the whole run

With entries as changes, a reader needs the last manifest, the last epoch and the last saved state
from different places while the writer trims them. We put all of it in every entry instead. Trimming
is then "keep three", status is one read, and a damaged entry falls back to the one before. It costs
76 kB at 1,200 parameters and 512 shards, of which 29 kB is the optimizer's state. Shards are packed
in columns, at 8 bytes each, or 24 with files.

The history rides in the entry too, so a step and its row cannot come apart. Every 64 rows move to a
page, but only after they were committed: otherwise a deposed coordinator could write a page with a
step that never took effect.

## Measured

`python -m journal.ledger.measure directory|etcd 20000 9`, with 30 MiB of blobs, on a shared machine
with a load of 16 to 40. Ranges are over the four quarters of the run.

| | Directory (ext4) | etcd, 3 members on one disk |
| --- | --- | --- |
| Median commit | 1.2 to 2.7 ms | 8.9 to 13.8 ms |
| Worst commit | 36 ms | 81 ms |
| Stored, step 5,000 and 20,000 | 32.4 and 34.3 MB | database 50 and 51 MB, of 8 GiB |
| A member's folder and memory | | at most 435 MB and 1.07 GB |
| Storing the blobs | 0.37 s | 3.3 s |
| Reading the whole history | 0.03 s | 1.0 s |

In this run the supervisor compacted etcd every hundred revisions. Stamps have since doubled their rate, so it is now two hundred. Freed pages are used again, so this run never
needed defragmenting. A member's memory is mostly the 6,000 Raft entries that etcd keeps; its default
of 100,000 would have been 7.6 GB of entries alone.

## What failed

- **A full disk never healed.** Injected errors passed every test. On a real 2 MB file system, a save
  filled the disk, the next epoch's entry did not fit, and without a new epoch the save's files were
  not yet garbage. Now a rank that runs out of room removes that attempt's files at once.
- **A reader could see too much.** A writer that dies between `link` and the folder's `fsync` leaves
  an entry that status would report and a power cut would remove. Readers now sync the folder too.
  This was found by reasoning, not by a failure.
- **A deleted newest entry looked like an earlier step.** A log is never shorter than three entries,
  so a shorter one is now reported, with both names that the missing file could have had.
