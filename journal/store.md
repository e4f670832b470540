# A cluster in one store

**The problem.** A lab that rents spot machines for two weeks loses all of them, coordinators too. With 0.4.1, withdrawing every machine of a cluster with etcd lost 21 of 21 steps, though its shard folder survived.
The second coordinator that came back at a new address stopped the run. A shared ledger folder kept the steps, but nothing ran until a person rewrote the cluster file. The root was one: the file named the coordinators.

## Who leads

| Option | Result |
| --- | --- |
| Keep etcd, change its members as machines come and go, and export the runs every minute | Not built. It adds to the code that has had the most bugs, and still loses a minute's confirmed steps |
| Every node polls the lease | 1,000 requests a second at 1,000 nodes, and agents would find a new leader only at their next poll |
| The lease names the leader and two standbys, which alone use the store | Chosen. Agents follow those three as they follow a file's coordinators, so adoption, the votes on a dead leader and the patience with long steps are the same code |

A model of 1,000 nodes showed two further needs. Without a random wait, replacing all machines made 420 rival writes instead of 21. Without the rally, three coordinators that reach only each other and the store lead for ever.

- Every node runs a coordinator process, even at rest. Starting one on demand would save its memory, but would put a second of imports into each takeover, and give the agent a second way to the store.
- Seats travel in every keep-alive, and expire. A message at each change would need an order between tellers, which a restored store would upset.
- A standby looks once a heartbeat, not twice as with a file. Two looks would make six requests a second.
- A node that rallies goes on standing by when another replaces its hint, and passes the new hint on. Otherwise one machine behind a firewall could break up every rally.
- A leader without its store does not resign. Its keep-alives say that it is off duty, so others read the lease, and take over if they can.

## A log in a bucket

| Option | Result |
| --- | --- |
| A key for each entry, created if absent | Unsafe: dropping an old entry frees its number for a sleeping writer. 876 of 1,000 histories of a model failed |
| One head with the newest entry | Safe, but a damaged head ends the run, where a folder survives that |
| A head with the last three entries | Survives a flipped bit, but not a truncated or removed object |
| The same, and a copy that is written without a condition | A late request can put an old copy back |
| The same, with the copy swapped too | Chosen. Two requests a commit, and damage to either object loses no reported step |

Libraries: obstore hung in every forked child of a process that had used it. Both it and boto3, left to retry, reported a refusal for a write that had landed. Of four servers, Garage 2.2.0 ignored conditions, and SeaweedFS 4.09 passed every test in turn but had several winners in 497 of 500 races. Hence the race at the start.

**A wrong guess** was that a request which its sender abandons harms nobody. In the first trial with MinIO a gap was 34 s: the leader had vanished between a write's headers and its body, and MinIO held the key's lock for 29.6 s, against readers too.

| A writer in a loop is frozen at 100 random moments | Reads that hang |
| --- | --- |
| boto3 as it is, which waits for "100 Continue" | 15 with entries of 5 kB, and 14 with 76 kB |
| Without that wait | 8 and 0. Sending the headers wakes the server, which takes the sender's core |
| Headers and body in one call to the kernel | 0 and 0 |

That needs one private attribute of botocore. A machine that is lost while its kernel is still sending can cause the same wait.

## What a store goes without

- **Tallies**, until 0.5.1. They would have been another request for each step in a bucket. They are now [written with each report](store-identity.md).
- **A keyed seal on each object.** It would keep the bucket's other writers from forging a plan. But a lost cluster file would then lose the runs, and a folder has no such guard either.
- **Pacing of commits.** Each step is two requests, so a run of 10 ms steps is slowed to the bucket's pace. Steps of a minute cost nothing worth saving.
- **The endpoint in the cluster file.** Machines may reach one server by different addresses, and every AWS tool has a place for it already.

## A store that goes back

At first a store had no witnesses either: machines that all vanish can witness nothing, so they seemed to guard only the easy case. That was wrong. A stale mount or a restored backup under nodes that stay is the usual case, and 0.4.1 had refused it, also under SLURM.

| Option | Result |
| --- | --- |
| The lease's entry number as the position | Not built. It is free at rest, but is a second kind of position, and misses a leader that is restored with its memory |
| The other ledgers' alarm as it is | Five more requests at each heartbeat, so about nine a second at rest |
| The same alarm, at rest every 20 heartbeats | Chosen. Nothing is reported without a check, so only steps that nobody was told of wait for it |

With fixed coordinators, one that objects does not lead. Here that would leave the lease to each new machine in turn, each would commit steps until the witness found it, and clients would find nobody to tell them why. So the objector holds the lease.

## Room for the ledger

A save that left a folder a few KiB stopped the run until a person made room. Comparing the disk's free space with a margin would miss quotas, which are the usual limit on shared folders. So a file of 16 MiB holds the room, and the leader makes sure of it after each save, before the commit.

## Amplitudes

Pieces of 8 MiB under keys of their own replace multipart uploads, whose parts are billed unseen when a rank dies. Four requests at once moved 150 to 185 MiB/s up and 300 to 340 MiB/s down for one rank, with MinIO on the same four busy cores.
A sector is read twice, once for its hash and once for its rows, which are now sorted into the file's order. `saves_on_nodes` leaves amplitudes on the nodes, for sites where that is too slow.

Without room for them, a run could wait or go on. Waiting holds hundreds of machines for something that the parameters give again, so it goes on, and tries another save after ten times what the failed one cost.

## Measured

Machines were network namespaces on four shared cores, with the default timeouts and compiled kernels. A gap is the time between two commits. No real cloud was tried.

| Loss | Gaps with a folder, in seconds | With MinIO |
| --- | --- | --- |
| All six machines, three times | 11.2, 11.3, 11.4 | 18.2, 15.7, 15.1, on busier cores |
| The same during `exact` | 10.8, 11.5, 11.7 | 12.9, 14.5, 14.8 |
| Each of six in turn | 7.7 to 9.0 | 8.1 to 9.1. Before the fix above, 7.7 to 8.5 and once 34 |
| The leader and both standbys, of six | 9.8 | 10.4, and 19.0 in a second run |
| Those three are cut off from five others, and reach the store | 14.2 | 14.4 |

Through a proxy that mistreated 3% of MinIO's requests, a run met 16 losses of machines, and its record passed the checker.
On the virtual clock, 3,500 seeds with a bucket broke no promise. Nor did 3,600 more after the alarm was added (2,000 from 2,011,540 and 1,600 from 2,017,540), at about 1.2 processor seconds each. The aim was 10,000.
There 1,000 nodes made 3.95 requests a second at rest. When all were replaced, 90% followed a new leader after 11 s and 2,020 requests.

## Many small runs

An independent check (by a model) had 24 clients submit 300 runs of 10 qubits behind a running one, on five shared cores. **The aim of 20 a second, with a 99th percentile under 2 s, is missed.**

| Ledger | Submissions a second | 99th percentile, s | The leader's processor time for each, ms | Gap when the leader is then lost, s |
| --- | --- | --- | --- | --- |
| etcd in 0.4.1 | 0.7 to 1.2 | 34 to 83 | | 26 |
| etcd | 5.8 | 6.6 | | 5.2 |
| A folder store | 10.9 and 11.6 | 2.9 and 2.8 | 78 | 5.2 |
| MinIO, on much busier cores | 2.9 | 10.6 | 250 | 9.3 |

No lock is in the way any more: the leader's one interpreter is busy. We guessed that its threads fought for it, but a single client cost it as much for each run.
Half of its samples are in creating the run, which is five entries and two objects, each stored twice and synced. The rest is spread over reading them again, the lease, the alarm and TLS.
By reading the code, that is about 70 requests to a bucket. Twenty a second would need a run's creation to be one or two writes, which is another format.

Ten clients also trained, stopped, resumed and deleted runs for 100 s, some under shared names, while five leaders were killed or paused. Of 889 calls none hung or gave another run's result, and all 247 runs with names of their own ended with the right steps.
