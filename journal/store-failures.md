# Telling a store's outage from damage

**The problem.** Each caller guessed what a failed access meant. An outage passed for damage, and discarded saved work. One damaged key passed for an outage, and ended every leader. Sound machines were blamed for both.
[The store's page](../docs/internals/store.md#outages-and-damage) has the rules that replaced the guesses.

## Choices

| Question | Options | Chosen |
| --- | --- | --- |
| How far does a failure reach? | By the error: a file name in it, or its number. But every error of a folder names a file, and MinIO answers 503 for a rotten key | By comparing: with the label, with another file of the save, with another machine |
| When is a key of the ledger rotten? | When the label answers. But S3 throttles by prefix | When its own copy answers, between each of its failures. A wrong verdict loses nothing, since a head is then treated as a damaged one, which can have had only an unreported entry more |
| How is a machine done without? | The job's `limited` set, which refuses a job that needs the machine | A quarantine without strikes. A job that needs the machine keeps it, and goes on without saves |
| How are fewer requests sent? | A window that grows and halves. Not built | A lock: a file's failed requests are repeated one at a time, while its writer waits for the oldest |
| Who labels a shard folder? | The first leader, with a note in the ledger. That labels an empty mount point if the mount is missing just then, as it may be at an upgrade | `cluster init`, or any node that finds an earlier release's files there |
| What if all files of a save fail, and the label answers? | Compute again after some time | Wait, and say so. Days of a search are not given up for a wrong mode or a throttled prefix |

## Wrong guesses

- A waiting job kept its room, so another run starved behind it. The table of failures showed that. It now gives the room up after `silence_s`.
- A check on the nodes' own disks at first went on without a lost machine, and so called that machine's files missing. An older test caught it. There the check is repeated instead.
- An unreadable label with `ELOOP` or `EACCES` passed for a lasting limit of the machine, and refused the job.
- A reserve was to make a full bucket take a `stop` at once. MinIO keeps removed objects in its trash for minutes, small ones too ([the bug's file](bugs/store-full-bucket-cannot-stop-or-delete.md)).

## Measured

On four cores of a crowded machine, with MinIO on loopback. Release 0.5.0 and this code ran in turn, three times, with 1,200 angles and 640 commits.

| | 0.5.0 | Now |
| --- | --- | --- |
| A commit, median | 20.5, 19.4, 18.8 ms | 20.4, 19.2, 18.8 ms |
| Requests for a commit | 2.04 | 2.04 |
| Checking 22 copies of objects at 0.2 s a request | 4.5 s each time | 0.4 s each time |

A save in a bucket now adds one listing, for the reserve, and the first one 16 MiB. In a folder, each check and removal reads the label.

A training with 20,000 real steps, 1,200 angles and 12 qubits was put in MinIO, behind a proxy that added 0.2 s to each request and refused a tenth. It was resumed on 64 ranks on two nodes, with the default timeouts and a save every four steps.
Its first step came after 34 s. The leader was killed after the fifth, and the next step came 11 s later. All 12 steps had no retry, no machine was set aside, `verify` passed, and the bits were those of a twin on one rank. The proxy refused 186 of the first 1,710 requests.
That was run once, and is no test of CI, since the history takes five minutes to make.

The table `tests/cluster/test_store_failures.py` has 80 cases. Of the 30 tests of that file that CI ran at first, 23 failed on the code before these changes.
Real NFS and Amazon S3 were not tried.
