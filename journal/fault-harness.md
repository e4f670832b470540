# A fault harness that judges from outside

## Problem

The cluster's own tests know its insides, and were written with it. The promises needed a check
that shares none of its assumptions, and a way to know that the check itself works.

## The twin is not enough

The first idea was to compare everything with a twin run. But the product is deterministic, so the
worst faults leave no trace in the bits: a commit that was announced and then lost is computed
again, to the same energy. A product that announces before it commits passes a twin check.

What differs is the commit's time, which a client is told and the history keeps. So the checker
wants every step that any client was told to be in the final history with the same time. That one
comparison catches both the early announcement and the ledger that overwrites.

The same goes for checksums. With the chunk checksum ignored, a flipped lowest bit of one amplitude
left every energy and parameter as in the twin. So a scripted fault must also appear in the history
as a failed attempt. That rule found the first real fault below.

## Options for the network

| Option | Outcome |
| --- | --- |
| A proxy on loopback for every connection | Not built. It acknowledges packets itself, so a cut would look like a slow peer, and the product's TCP probes would never be tested |
| A namespace for each node, and nftables on a router | Chosen. Cuts are silent and one-way, counters show that they struck, ports are fixed, and "which processes are left?" has an exact answer |
| Flipping bits with an nftables payload rule | The kernel refuses that in a user namespace, and the harness must not need root |
| A relay to which new connections are redirected for a moment | Chosen for flipped bits |

Broken copies of the product are single files mounted over the real ones. A copied tree would
have compiled every kernel again, since Numba's own cache, which we then used, is keyed by path.

Starting a cluster costs more than most faults do (about 10 s against 0.7 s), so a test plays a
whole script on one endless run, stops it, and only then runs a twin of that length.

## What it found

| Fault | Found by |
| --- | --- |
| Once two machines were set aside and the job needed one of them, all were taken back, the bad one too. The run failed after 21 attempts although two healthy machines could have run it | `script/bad-machines` and `script/bad-links`: one lasting fault after another. No single fault shows it |
| Without `--cluster`, a lost coordinator was neither announced nor recorded | `script/overseers/local` |
| `status --watch` then failed, and told the user to resume a run that was still going | the watching client in the same trial |
| A replaced leader that woke announced a false refusal, and logged a traceback | `script/overseers/etcd`, `soak/directory` |

## Mistakes of the harness

- The soak waited for a remap in the Hamiltonian phase. Some plans have none: they stream instead.
  It called that a hang. A soak's faults in a swap now arm both points, and it draws another fault
  if 30 steps pass without the point being reached. For a while the scripts armed both too, and so
  could have passed without a fault in any remap. They again demand the remap, and streams have a
  script of their own.
- The process that cleans a sandbox never ended while a zombie was in it. Zombies keep their user
  namespace.
- When `train` began to exit with 1 after `qshard stop`, the trials still wanted 0, and one doctored
  record (exit code 1) was no longer a lie. They now demand the code and its message.

## Orders under faults

The audits of 0.4.0 stopped and deleted runs under faults, but their scripts were not kept, and their checkers had been relaxed seven times. The trial `orders` now does that with this harness's own recorder.
Its runs face the same checks as every other trial's, and none was relaxed for it. Each run has one owner, so what an order must leave behind is known exactly. Two owners of one run are left to the simulation.
Machines are cut off by the sandbox's router and not by proxies, since that needs no second set of addresses.

Its first round on each ledger, at a load near 140, had 18 faults, 282 commands and 16 runs, and broke no promise. The checker found each of the 14 kinds of planted error.

## Figures

All were taken while other work kept the load at 60 to 250, on 16 cores or fewer.

| From the blow to the retried commit, default timeouts | Directory: median, worst | etcd |
| --- | --- | --- |
| Killed rank, 21 times | 0.40 s, 0.55 s | 0.39 s, 0.59 s |
| Silent machine, 7 times | 7.51 s, 7.56 s | 7.52 s, 7.57 s |
| Leader's machine killed, 7 times | 5.41 s, 5.89 s | 6.15 s, 7.21 s |
| Leader's machine silent, 7 times | 5.39 s, 7.27 s | 6.74 s, 7.82 s |

Four soaks (seeds 1 and 3 on etcd, 2 and 4 on a directory) struck 1,043 faults of 56 kinds in 22
runs. No result was wrong or lost, and nothing hung.

Over 20,000 steps with 139 killed ranks, from about step 8,500 to about 18,500, no process gained a
descriptor or thread. Ranks grew by 1 MiB at most and the coordinator by 1 to 2 MiB, which we did
not trace. A directory ledger grew by 146 bytes a step. An etcd member held 205 MiB of memory and
about 190 MiB of disk. The fastest tenth of the steps took 27 to 29 ms early and 30 to 33 ms late,
as the machine's load rose.
