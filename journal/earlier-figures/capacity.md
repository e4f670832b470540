# Capacity, before release 0.4.0

This was a page of the manual. It is kept for its runs, each of which holds for the commit that it names. [Performance](../../docs/reference/performance.md) has the current figures.

What a run needs, what `qshard plan` predicts, and how well. [Scaling](scaling.md) has the runs on separate
machines. The workloads are those of [Performance](performance.md): about 1,200 angles on a molecular Hamiltonian.
Each figure holds for the commit that it names. The times, forecasts included, leave out [the checks of release 0.3.0](performance.md#the-checks-of-release-030).

## Will it fit, and how long will it take?

```sh
qshard plan circuit.qasm FCIDUMP --ranks 512 --threads 16 --network-gbit 25 --steps 20000
qshard cluster probe cluster.toml && qshard plan circuit.qasm FCIDUMP --cluster cluster.toml
```

`plan` needs no state. At 42 and 44 qubits on 512 ranks it takes 8 to 50 s and 400 MiB (at `32369cb`).
The command line lists its options.

| Part | Model |
| --- | --- |
| Computing | Counts of work on the busiest rank, times rates. `python -m benchmarks.calibrate` fitted them to the processor time of each pass of ten real shards of up to 38 qubits. It matches their totals within 12%, and the two smallest sectors within 22% |
| Exchange | The 92.5% of the bytes that travel, over 90% of the network's rate, plus a round trip for each eight peers in each piece of a remap (one for all peers below 64 KiB) or what the probe found a message to cost the link, less what overlap hides. Bytes and messages also take [processor time](performance.md#exchange-on-one-machine). [Zeros](#bytes) are left out |
| A slow machine | Half a step at a third of the speed, and a quarter of a step for a spare to start, [as measured](scaling.md) |

The *reference core*, `--core-speed 1`, is one vCPU of a
busy AMD EPYC (Zen 5, AVX-512). A vCPU of a Zen 3 (AVX2) has about 0.4 when all are busy.

`cluster probe` takes about a minute on a few machines. Every rank first runs training steps of its own, and then all
exchange with all others, as in a remap: for many seconds in large messages, and then in messages of 128 KiB. A network that loses packets is timed again, under the limit that steps will have. The slowest rank gives the
speeds, since all others would wait for it. Nodes that are drained or set aside are left out.

### Lost machines

Losses come at random times, and find a spare.

| Part | Model |
| --- | --- |
| A withdrawal | All ranks pause while 80% of the machine's vectors cross its link. A step under 2 s is finished, and the ranks start again |
| The notice that this needs | 5 s, and the time to send the machine's vectors and one more. With less, a burst counts as one failure |
| A failure | The work since the last commit or saved position, and 13 s to give the machine up and launch again. Positions are saved as often as pays |
| Spares | Enough for 99 bursts in 100, beside the earlier ones whose machines have not been replaced yet |

| Losses on eight machines with steps of 29 s | Useful time: forecast | Measured |
| --- | --- | --- |
| One a step, with 10 s of notice | 96% | 93% |
| Three every three steps, with 10 s of notice | 96% | 93% |
| One every three steps, without notice | 73% | 78% |

## Forecasts against real steps

These steps are of release 0.2.0, and none was used in the fit. The first three ran on separate Zen 5 machines, whose network is slow and
uneven. Their forecasts take a core speed of 1 and a round trip of 1 ms. They take 1.2 Gbit/s,
and plain sockets moved 1.05 to 1.42 Gbit/s a machine among those of `uccsd-38`.

| Run | Machines | Step, s: forecast | Measured | H psi, s: forecast | Measured | GB sent: forecast | Measured |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-32` | 4 of 2 cores | 60 | 57 | 7.0 | 7.0 | 24 | 23 |
| `uccsd-38` | 31 of 2 cores | 820 | 695 to 780 | 87 | 80 to 92 | 2,589 | 2,465 |
| `uccsd-40` | 64 of 3 cores | 1,414 | 1,509 | 130 | 118 | 9,580 | 9,169 |

The adjoint sweep of `uccsd-40` was reported as 97 s where 22 are forecast, and one of its ranks alone takes 17 s. The rest was most likely a wait for the
slowest rank, which that commit charged to the adjoint in an epoch's first step. That of `uccsd-38` took 18 to 26 s, against 17.

With `cluster probe`, on links of a known rate (`python -m benchmarks.probe_check`: two probes, and three steps):

| Run | Links, Mbit/s | Probed | Forecast, s | Measured, s |
| --- | --- | --- | --- | --- |
| `uccsd-30`, 4 machines of one rank | 1,000 | 946, 937 | 19.4, 19.6 | 19.7 to 20.3 |
| `uccsd-28`, 3 machines of two ranks | 200 | 196, 190 | 45.3, 46.8 | 49.2 to 50.7 |
| `uccsd-28`, 8 machines of eight ranks | 400 | 369, 357 | 17.2, 18.1 | 19.0 to 20.2 |

Those rows are from release 0.2.0. For the five circuits on [limited links](scaling.md#limited-links), the forecast was within 10% on 12 machines,
and 16 to 20% too long on 31 that shared seven cores.
On [512 separate machines](scaling.md#512-machines) the forecast was 12% too short.

The forecast is too short for many threads on a small state. On 32 vCPUs of the Zen 3, steps of 2 to 3 s took up to
twice as long, against the forecast, as steps of 10 to 30 s (`python -m benchmarks.calibrate FOLDER --check`).

## Bytes

`plan` counts the bytes of every exchange, less the zeros that are not sent: those that the gates cannot have reached, and those of a symmetry that
gates and Hamiltonian share. `python -m benchmarks.traffic FOLDER --qubits 26 --ranks 4 7 --measure` compares that with what ranks send, here at `4a10ce2`.

| Workloads, on 4 to 8 ranks or as stated | Counted over measured |
| --- | --- |
| Eleven of its twelve families at 26 qubits; ADAPT-VQE and water at 28 | 0.99 to 1.02 |
| `ladder`, `su2-linear`, `uccsd` and `lucj` at 32 qubits, on 31 or 32 machines | 1.00 to 1.01 |
| `uccsd-pennylane`, whose state is sparse for long, at 26 to 32 qubits, and on 31 ranks at 28 | 1.00 to 1.01 |
| One irrep: Cr2 at 28 and 32 qubits, and an arene at 28 | 1.00 to 1.04 |
| N2 at 28 qubits, where seven in eight amplitudes are zero | 0.73 to 0.79 |

For a sector's first passes, `plan` also lists the states that the gates can reach, or else their strings on the qubits that start filled.
Other zeros that no parity explains are counted as if they were sent. Examples are angles of exactly 0, and a circuit that conserves electrons under `--storage full`.

## How many ranks

No forecast overrides a number in `--ranks`. A job takes fewer, and says so, only if its plan has too few shards, or if machines are
lost, slow or taken by other jobs; `--min-ranks` is the floor for those. Without `--ranks`, a job
on a standing cluster compares all slots but `--spares` with each lower power of two that holds the state. It takes the fewest ranks
whose forecast step is within 5% of the shortest, and says so when it leaves slots free.
`--min-ranks` is the floor, and `--ranks all` turns this off.
A job that is short of ranks, or has more than its plan was made for, takes a lower power of two if that is forecast to save 5% and half a second a step.
If a number in `--ranks` can be met, it only says so.

The forecast uses the cluster's own speeds, which need no command. The first job that spans machines starts on all that could help,
times its own passes and the links for a second for each doubling of the machines, and then starts again on the ranks that those speeds call for. A job with `--ranks` does so too if its
vectors take 64 MiB or more, since the speeds also steer its placement and its use of the links. The ledger keeps the result for later jobs and leaders. After an hour the
next new job measures again.

No measurement changes a plan, so two runs that are started alike have the same bits on any network, even if they run on different numbers of ranks. Without `--ranks`, the client takes the plan
that is least far behind the best at 1, 10 and 100 Gbit/s. By the forecast that costs up to a quarter of a step, so give `--ranks` for a long run whose best count you know.
On four network namespaces at 1 and 10 Gbit/s, steps took 0.8 to 1.3 times as long as with the best `--ranks` (`python -m benchmarks.rank_choice`, at `6d57385`).
With unlimited links they took 0.8 to 1.1 times as long, and once 1.6 for a dilute sector.

## 38 qubits and beyond

These are **projections** of `4a10ce2`, not measurements, and have no failures. Each machine has one rank, 16 vCPUs of speed 1, 25 Gbit/s and a round trip of
0.1 ms, unless the row says otherwise. No network of that rate has been tested. *Wire* is the time of the busiest link of each exchange, added up.
No step can be shorter than its computing or its wire, so the bold figure is the floor.

| Circuit | Machines | Memory a rank | Sent by all | Computing, s | Wire, s | Step, s |
| --- | --- | --- | --- | --- | --- | --- |
| `uccsd-38`, a half-filled sector | 16 | 9.5 GiB | 0.79 TB | **32** | 20 | 38 |
| | 15 of them | 11.8 GiB | 0.79 TB | **38** | 23 | 46 |
| | 16, at 10 Gbit/s | 9.5 GiB | 0.79 TB | 32 | **49** | 61 |
| | 16 of Zen 3 | 9.5 GiB | 0.79 TB | **80** | 20 | 86 |
| `lucj-38`, the same and complex | 31 | 10.1 GiB | 1.6 TB | **41** | 21 | 45 |
| `excite-38`, a sector with random gates | 16 | 9.4 GiB | 6.8 TB | 79 | **177** | 227 |
| `uccsd-42` | 512 | 5.5 GiB | 27 TB | **28** | 24 | 49 |
| `uccsd-44` | 512 | 18.8 GiB | 102 TB | **116** | 86 | 161 |
| `ladder-38`, a real full vector | 512 | 8.5 GiB | 33 TB | **34** | 23 | 47 |
| | 511 of them | 9.5 GiB | 33 TB | **41** | 33 | 70 |
| | 512, at 100 Gbit/s | 8.5 GiB | 33 TB | **34** | 6 | 39 |
| | 512 of Zen 3 | 8.5 GiB | 33 TB | **86** | 23 | 96 |
| `su2-linear-38`, a complex full vector | 512 | 16.5 GiB | 40 TB | **58** | 28 | 69 |
| `scramble-38`, the same with distant gates | 512 | 16.5 GiB | 224 TB | 82 | **155** | 215 |
| | 512, at 100 Gbit/s | 16.5 GiB | 224 TB | **82** | 39 | 116 |

`python -m benchmarks.traffic FOLDER` gives such figures for twelve families on three numbers of ranks. Real shards of release 0.2.0 bear the computing out.
These are the passes and shuffles of the busiest rank (`python -m benchmarks.shard_time`), one run each:

| Shard | Forecast for 16 vCPUs | Zen 5: processor time of 4 threads, over 16 | Zen 3: 16 threads, two shards at once on 32 vCPUs |
| --- | --- | --- | --- |
| `ladder-38`, one of 512 ranks | 31.9 s | 35.7 s | 79.0 s |
| `uccsd-38`, one of 16 ranks | 28.6 s | 29.6 s | 76.8 s |

### 20,000 steps on 512 machines

These are **projections** too, of `822cb7f`, with a failure and a slow machine every four hours. The core speed is that of the
[dense step of 38 qubits](scaling.md#38-to-44-qubits): its 239 s of computing on 3 vCPUs, which also ran the network, make 0.67. Each machine here has 16 such vCPUs.

```sh
qshard plan circuit.qasm FCIDUMP --ranks 512 --network-gbit 25 --core-speed 0.67 \
    --failures-per-day 6 --slow-machines-per-day 6 --steps 20000
```

| Days | 10 Gbit/s | 25 Gbit/s | 100 Gbit/s |
| --- | --- | --- | --- |
| `ladder-38`, real | 17.9 | 9.9 | 9.1 |
| `su2-linear-38`, complex | 23.2 | 13.6 | 12.5 |

The table assumes that H psi gains as much from rotated bases as it did on a Xeon. With the [smaller gains](performance.md#applying-a-hamiltonian) of a fully busy EPYC, 25 Gbit/s would give about 10.8 and 14.2 days. So the complex run may just miss two weeks.
The forecast assumes more overlap than [limited links](scaling.md#limited-links) have shown, so leave a margin.

## Memory

A vector takes 8 bytes an amplitude if the problem is real, and otherwise 16. Gradients and the
variance need two vectors, and everything else one. Before it starts ranks, qshard adds up to 48 MiB
a rank, 10 MiB a thread and 320 MiB a machine. These may need more, and are counted too:

| What | Needs | Counted by `plan` |
| --- | --- | --- |
| A sector's largest pass and its tables | With few strings on one side, as for a high spin, for each string of the other: 320 bytes on each machine, and 512 on each rank that multiplies a panel | yes |
| Density matrices, and ADAPT-VQE's pool in a sector | 480 bytes times the fourth power of the orbitals on each rank. Twice that for a pool, and again if complex | yes |
| Half storage | Density matrices, and for turned integrals up to 560 bytes times that power, or 1,360 for a variance | yes |
| ADAPT-VQE's next round | 24 times the stored problem on each machine, and 5 times on each rank. That problem has 24 bytes for a Pauli term, and about 72 for a gate of the pool | no |
| Reading amplitudes, marginals or shots | Eight times the answer on each machine. On each rank 24 bytes for a marginal's entry, 256 for one of `--largest`, and 40 for a listed amplitude | no |

| One rank of 16 threads | Peak | Forecast |
| --- | --- | --- |
| `uccsd-38`, the busiest of 16 | 9,732 MiB | 9,814 MiB |
| `ladder-38`, one of 512 | 8,596 MiB | 8,720 MiB |

These come from `benchmarks.shard_time` at `32369cb`, whose rank has no peers and so no buffers for TCP. With them, one rank of `ladder-38`
took 357 MiB beyond its vectors (`python -m benchmarks.rank_memory`, at `8baf578`). A machine's agent adds about 45 MiB.

## Many ranks on one machine

One rank with all the cores is [quickest](performance.md#exchange-on-one-machine), but a machine can carry a thousand.
With a small state, on 16 heavily loaded cores, so that the times are upper bounds
(`benchmarks/coordination/ranks.py` and `machines.py`, at `231a339`):

| Ranks | Command to first commit | Coordination and commit, a step | The leader's CPU a step | The same if each rank were a machine |
| --- | --- | --- | --- | --- |
| 64 | 2.3 s | 25 ms | 6 ms | 12 ms |
| 256 | 3.9 s | 75 ms | 11 ms | 33 ms |
| 1,000 | 6.6 s | 243 ms | 38 ms | 155 ms |
