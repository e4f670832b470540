# Scaling on separate machines, before release 0.4.0

This was a page of the manual. It is kept for its runs, each of which holds for the commit that it names. [Performance](../../docs/reference/performance.md) has the current figures.

These figures come from virtual machines with 2 or 3 cores (AMD EPYC, AVX-512) and 4 GiB a core, with nothing shared.
Their network is tunnelled, slow and variable. The tunnels use the machines' own cores, and plain sockets move 115 to 220 MiB/s
a machine, or about 40 among 512. Exchange therefore takes most of a step. [Capacity](capacity.md) has forecasts for real networks.
Each figure holds for the commit that it names, and all are older than [the checks of release 0.3.0](performance.md#the-checks-of-release-030).

## 38 to 44 qubits

Each step has about 1,200 angles and a molecular Hamiltonian, and gives the energy and every derivative. The ledger was etcd,
timeouts were the defaults, and traffic was encrypted. Sectors are half filled.

| Run | Storage | Machines | Seconds a step | Of those, exchange | TB sent | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| `halves-38`, one step | Full, 4 TiB | 512 of 12 GiB, and 12 spares | 739 | 449 | 19.8 | `bd8b509` |
| `uccsd-44-cr2`, one step | One irrep, 9.5 GiB a rank | 128 of 12 GiB | 535 | | 6.1 | `5018c02` |
| `uccsd-38`, three steps, at 110 to 135 MiB/s of plain sockets | Sector, 127 GiB | 31 of 8 GiB, and a spare | 421, 414, 427 | 201 to 225 | 0.86 | Just before `8472476` |
| The same by release 0.2.0, three steps | | 31, and a spare | 695, 699, 732 | 562 to 606 | 2.5 | `a7f172e` |
| `uccsd-40` by release 0.2.0, one step | Sector, 509 GiB | 64 of 12 GiB | 1,509 | 1,262 | 9.2 | `a7f172e` |

The step of `halves-38` includes an attempt that ended after half a minute. Its cores were idle for 43 to 60% of the time, on the 13 machines that were sampled.

**Losing a machine.** With release 0.2.0, `uccsd-38` ran a second time on 32 other machines, and stored its amplitudes at every step. One machine was destroyed
with its disk while it wrote those of step 2. Its disk had been slowed, so that this moment could be hit. It was given up after 13 s,
and the spare took its place. The steps took 773, 926 and 780 s. The energies, parameters, optimizer state and state digest have the first run's bits,
and so do the hashes of all 128 shard files.

**Right answers.** These problems fill the stored state, and yet have answers that need no wide state. qshard does not know that.
In `spins`, each spin has its own circuit (`python -m benchmarks.separate_spins`). In `halves`, no gate joins the two halves of the qubits.
In `products`, the state is a short sum of products of the spins, which fills the whole irrep (`python -m benchmarks.few_products`).
`spins-38` is from `641c907`, `spins-40` from `d89085f`, and the others from the commits above.

| Problem | Machines | Error of the energy | Largest error of a derivative |
| --- | --- | --- | --- |
| `spins-38` | 32 | 2e-16 | 3e-15 |
| `spins-40` | 64 | 3e-14 | 2e-15 |
| `halves-38` | 512 | 1e-14 | 4e-16 |
| `products-44`, Cr2 | 128 | 0 | 4e-14 |

`spins-40` lost its first attempt to a closed connection, most likely after the rank at its other end had given up a stalled link. Its second took 42 minutes, where 28 were forecast.

## 512 machines

`halves-32` sends 359 GB a step. It ran on 512 of 524 machines with 3 cores, beside three coordinators, at `eb93bf2`. Each figure is from one run.

| What | Measured |
| --- | --- |
| Four steps without a fault | 19.9 s for the first, then 18.2, 18.7 and 16.0 |
| The forecast from `cluster probe --seconds 25` | 16.1 s |
| Plain sockets, for as many bytes | About 17 s, at 40 MiB/s a machine. Those 512 included two slow machines, which qshard had set aside |
| Five launches | No change of leader, and no failed launch |
| A machine is destroyed about 8 s into a step | New ranks ran about 10 s later. The step took 38.3 s in all, and kept its bits |
| The first step after the whole cluster had restarted | 64 s, with 19 s before the ranks ran. One link was four times slower than the others, and its machine was set aside after step 2 |

## Weak and strong scaling

![Seconds a step against the number of machines](scaling.svg)

Seconds a step of the `ladder` workloads: the median of the steps after the first, at `6039a6d` and on 64
machines at `b1a77ef`. `benchmarks/scaling.jsonl` has each step, and `benchmarks/plot_scaling.py` draws them.

| Machines | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Strong: 28 qubits | 44 | 136 | 65 | 32 | 22 | 13.9 | 10.5 |
| GB sent by all | 0 | 19 | 28 | 38 | 43 | 49 | 60 |
| Weak: 24, 26, 28 and 30 qubits | 2.5 | | 19 | | 22 | | 35 |

## Exchange

`benchmarks/remap_rate.py` and an all-to-all of plain sockets ran alternately, twice each, with 512 MiB a
machine, at `b1a77ef`. The sockets' rate is the best of 4, 8 and 16 peers in flight, and the remaps'
includes their trial of the same. Both are medians over machines, in MiB/s sent by one.

| Machines | Plain sockets | Remaps | Share |
| --- | --- | --- | --- |
| 8 | 176, 164 | 150, 143 | 85%, 87% |
| 64 | 149, 141 | 138, 139 | 93%, 99% |

Overlap with arithmetic gains little here, since the network uses the same two cores. On the same 8
machines it took `ladder-26` from 9.0 to 8.4 s, and `ladder-28` from 35 to 32 s. Two groups of 16, one
with and one without, showed no gain. On rate-limited links it gains up to 1.5 times
(`journal/overlap.md`).

At `1f540f1` and before, the network interfaces confirmed the plan's bytes:

| Bytes of one step, in GB | Bound from `qshard plan` | Reported | Counted by the interfaces |
| --- | --- | --- | --- |
| `ladder-28` on 8 | 39.2 | 37.6 | 37.8 |
| `excite-28` on 8 as a full vector, whose zeros are not sent | 316 | 18.7 | 18.8 |
| `ladder-34` on 51 | 4,780 | 4,614 | 4,638 |

## Limited links

Machines here are network namespaces on one host (`python -m benchmarks.busy_links`), with about 0.5 Gbit/s for each core. The switch queues 20 ms for each.
A step's *floor* is the larger of the busiest link's time and the busiest core's. Ranks shared 6 or 7 cores of a busy machine, which hides some idle time.

| Step over its floor | `uccsd-28` | `uccsd-mp2-28` | ADAPT, 28 qubits | `lucj-28` | `su2-linear-24` |
| --- | --- | --- | --- | --- | --- |
| 12 ranks | 1.25 | 1.33 | 1.50 | 1.18 | 1.31 |
| 31 ranks | 1.32 | 1.23 | 1.37 | 1.26 | 1.14 |

Each figure is from one or two steps, and the target is 1.15. At the rate where link and processor take equally long, `uccsd-28` and `lucj-28` took 1.38 and 1.55 times
their floor on 12 ranks. `journal/busy-wire.md` has every step. Steps have since come to send less, and were not timed again.

For 40 qubits on 32 machines of 64 vCPUs and 30 Gbit/s, `qshard plan` projects 112 steps an hour of `uccsd`, 65 of `lucj` and 27 of `uccsd-mp2`. No network so fast has been tested.

## A shared cluster under faults

Six clients gave runs of mixed sizes and evaluations to 8 machines for 300 s, with sector storage, at `14f08fe` (`python -m faultlab load`).
Meanwhile there were three power losses, one of them with the disk, two pauses, three partitions and a spell of packet loss.
The leader changed four times. All 51 runs and their 10,200 steps had the bits of undisturbed runs, and the checker found no broken promise.

## Recovery

`ladder-20` trained on 256 ranks on 255 machines (191 of them with one core), with default timeouts and
the etcd ledger, at `37c7514`. A step took 5.6 s. Through these faults, in a seeded random order, each of the 56 steps
was reported to the client exactly once, and was bit-identical to a run without faults (the check).

| Seconds from the fault | To the step running again | To the next commit |
| --- | --- | --- |
| A rank killed | 0.8 | 7.2 |
| Power loss on a worker that answers with resets | 3.5 | 14.3 |
| The leader killed | 3.8 | 14.8 |
| Power loss on the leader | 5.4 | 16.1 |
| A worker paused | 8.0 | 16.7 |
| The leader paused | 8.7 | 19.6 |
| A worker that can receive but not send | 10.6 | 19.7 |
| Power loss on one worker, and another destroyed | 11.1 | 20.4 |
| A worker cut off | 11.8 | 23.0 |

Each happened once. The two cuts took 3 to 5 s to reach all machines, and that is included. 
`journal/separate-machines.md` has more kinds of fault on 8 machines, power loss on all among them.

### In a long step, and with a slow machine

These are from network namespaces on one busy machine: four machines with a rank each, a spare, and default
timeouts (`python -m benchmarks.recovery.timings`, at `bdba3e7`). Every energy was bit-identical to a run without faults.
Slow links made a step of `ladder-20` last 60 to 72 s. The three coordinators had no ranks, and the ledger was etcd.

| Fault | Tries | Seconds until it was dealt with | The step |
| --- | --- | --- | --- |
| The leader is killed | 2 | 1.5 (timed once) | Went on, and was 0.9 and 3.9 s late |
| The leader is unplugged | 3 | 6.4 and 6.5 (timed twice) | Went on, and was 0.1 to 5.3 s late |
| A machine is unplugged | 3 | 12.7 to 13.1, and new ranks 0.7 later at most | Ran again. It was 56 s late if the fault came at 31 s, and 83 and 92 s if at 55 and 64 s |
| A machine is unplugged for 8 s | 1 | | Went on |
| All links fall to half their rate, with queues of 1.5 s | 1 | | Went on |

Steps varied by about 3 s with no fault. A lost machine thus costs the work so far, 14 s, and the forward pass
with which its replacement checks the last saved state.

| One machine turns slower, with `ladder-24` (`timings seeded`, at `f8e8614`) | Tries | A healthy step, s | Steps lost in all |
| --- | --- | --- | --- |
| Its link, 5 times from the start | 5 | 10 to 11 | 0.66 to 0.84 |
| Its link, 2 to 6 times within the first 6 s | 10 | 6 | 0.9 to 2.0 |
| Its core, 2 to 6 times within the first 4 s | 10 | 3 | 2.5 to 4.4 |

No sound machine was set aside. The slow one was, except for two cores at half speed, whose runs ended after five steps. When all links were slowed alike, 2 to 5 times, none was.

## Not shown

- More than 512 separate machines in a job, more than 44 qubits in one irrep, or more than one dense step of 38.
- The gain on limited links with a real switch.
- A network faster than these tunnels.
