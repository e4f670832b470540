# Predicting a step's time

## Problem

Before booking 512 machines for two weeks, a user must know whether a step takes one minute or three.

## Options

| Model | Result |
| --- | --- |
| Passes times one rate | The first version. It knows nothing of how much a pass computes, and was never fitted |
| Time a few tiles on the user's machine | Needs the kernels and the target hardware, and a login node has neither. Not built |
| Counts of work in the plan, times fitted rates | Chosen |

## What went wrong

Our guessed rates were 1.2 times too slow on dense circuits, 3.4 times on an electron sector and 7
times on a spin chain. The first fit had separate rates for shuffles and remaps, and gave a shuffle
7.2 ns a double and an operator's trip none. Shuffles come with operator passes, so the fit could not
tell them apart, and measured alone a shuffle costs what a remap does. With one rate for both (2.2
ns), the operator's trip is still almost free and its cost has moved into the rate for each
excitation. That rate has not been checked beyond 34 qubits.

Rates were fitted with 32 vCPUs busy, each sharing a core. On a 2-core machine with quiet neighbours
the same model was 52% too slow, which is why `--core-speed` exists.

For the network, the plain sockets' rate was too optimistic: inside a step we got 72% of it, since
every remap waits for the slowest rank. [The earlier figures](earlier-figures/capacity.md) have its errors.

## Refitting the network

With overlap and several links to a peer, 72% was too pessimistic: it put `ladder-26` on 4 machines
38% too slow, and `excite-24` on 8, with its hundred small remaps, 56%. We searched a grid over three
terms against eight runs of 24 and 26 qubits on 4 to 32 machines.

| Share of the sockets' rate | Round trips a remap | Peers a round trip | Root mean square error |
| --- | --- | --- | --- |
| **90%** | **0** | **1** | **10%** |
| 95% | 0 | 1 | 11% |
| 95% | 2 | 1 | 12% |
| 85% | 2 | 2 | 13% |

So the fixed cost of a remap was really a cost for each peer. That held up to 34 qubits on 64 machines,
but gave 14.1 s for `ladder-20` on 159 machines and 12.7 s on 255, where 6.6 and 5.6 were measured.
There a peer gets a few hundred bytes, which wait for no acknowledgement. We halved the cost below
64 KiB after seeing both figures, so the second is no clean test of it.

Before the sockets' rate on 64 machines was measured (150 MiB/s), we had assumed the 200 of smaller
groups, and predicted 281 s for a `ladder-34` step that took 416. The rate must come from the machines
in question.

We also suspected the compute rates, since `scramble-30` was predicted 58% too slow on the very machine
that they were fitted on. But quiet 2-core machines follow them from 24 to 28 qubits within 6%, and the
same step on the large machine took anything from 28 to 50 s. Its host's other guests set the speed.

## The first release's errors

Against runs that the model of release `efa06bf` was not fitted on, with the network's rate from plain sockets:

| Run | Machines | Predicted, s | Measured, s | Error |
| --- | --- | --- | --- | --- |
| `ladder-30`, 1 rank | 1 of 32 vCPUs | 18.0 | 21.0 | -14% |
| `ladder-30`, 256 ranks | the same | 22.4 | 19.4 | +15% |
| `scramble-30`, 1 rank | the same | 44.8 | 40.6 | +10% |
| `scramble-30`, 256 ranks | the same | 65.3 | 57.7 | +13% |
| `ladder-28` | 1 of 2 cores | 44 | 44 | +1% |
| `ladder-28` | 2 | 246 | 136 | **+81%** |
| `ladder-28` | 4, 8, 16 | 75, 29, 22 | 65, 32, 22 | +14%, -10%, +1% |
| `ladder-28` | 32, 64 | 14.3, 10.6 | 13.9, 10.5 | +3%, +1% |
| `excite-28` | 8 | 21 | 27 | -22% |
| `ladder-30` | 32, 64 | 42, 35 | 44, 35 | -5%, +1% |
| `ladder-30`, planned for 64 | 61 | 56 | 48 | +17% |
| `ladder-34` | 64 | 357 | 416 | -14% |
| `ladder-34`, planned for 64 | 63, 61 | 533, 534 | 561, 640 | -5%, -17% |
| `ladder-20`, 256 ranks | 255, most of 1 core | 6.4 | 5.6 | +16% |

On two machines the plain sockets had one connection and the remaps several, so the given rate was too
low. The rule for small transfers was added after the last row had been predicted 128% too slow.
The 32-vCPU machine shares its host: within one hour the same
step took from 28 to 50 s, and no forecast follows that. Its rows take a core speed of 1.15, where
three readings round them gave 0.90, 1.19 and 1.13. The model ignores that a sparse state loads
ranks unevenly.

It projected 48 s for `ladder-38` on 512 machines of 16 vCPUs and 100 Gbit/s, and 151 s for `scramble-38`.
Both left out the processor time of sending.

## A probe that was wrong by a factor of three

The first `cluster probe` timed three steps of a small problem on all ranks together, and five exchanges of
a few tens of MB. On five 2-core Zen 5 machines, three probes gave core speeds of 0.34, 0.24 and 0.30, and
0.46, 0.41 and 1.34 Gbit/s. It forecast 49 + 121 s for `uccsd-32` on 4 ranks, where a step took 57 s, 44 of them in exchange.
Its steps computed for about a tenth of a second, and their collectives were counted as arithmetic. Its exchanges were
short, and did not go through the remaps' choice of links.

Now each rank runs steps of a one-rank plan alone for 16 s, so no waiting can be counted, and the problem has a
molecular Hamiltonian, as most of a real step does. The network is timed by real remaps, which grow until they
are long, and then run for 16 s. We take the mean and not the median, since a step adds up its remaps.

## Fitting on real shards

The first rates were fitted on the four parts of whole steps of 24 to 26 qubits, and a sector's were set by hand. They
are now fitted on every single pass of the busiest rank of plans of up to 38 qubits, with absent peers. That gives
1,273 passes for 24 rates, at the sizes that matter. We meant to fit wall time on a quiet machine. The one we got
was a Zen 3 of half the speed, on which the fit ran into its time limit. So the fit uses processor time on the busy Zen 5,
and the Zen 3's shards are a check. Processor time leaves out threads that sleep while others finish.

With every step weighted alike, the two 38-qubit shards were fitted 10% and 8% too short. Weighting by the root of a step's time left `ladder-38`
at 11% and brought `uccsd-38` to 3%. The rates of a same-spin pass's trips and sources hit the fit's floor, since the runs cannot
tell them from its products. On the Zen 3 with the old rates, whole steps of `ladder-28`, `scramble-28` and `uccsd-32` took 1.9 to 2.4 times
the forecast, and those of `chain-28` and `uccsd-36-water` on 2 ranks 3.5 and 4.1 times: the model has no cost for threads that wait.

## After a loss: cut only what is left over

`uccsd-38` is planned for 16 shards of unequal size. The options on 15 ranks, by the rates before the refit, at 100 Gbit/s:

| Global bits of rows + columns | Dealt | GiB a rank | Compute + exchange, s |
| --- | --- | --- | --- |
| 4 + 0, on all 16 ranks | | 9.58 | 38.5 + 10.8 |
| 4 + 0 | largest first | 11.85 | 45.9 + 13.5 |
| 6 + 0, in the planned proportions | largest first | 9.84 | 43.2 + 29.9 |
| 4 + 2 | largest first | 9.85 | 40.3 + 18.3 |
| 6 + 0 | 15 planned shards whole, one cut | 9.64 | 43.4 + 18.0 |
| **4 + 2** | **15 planned shards whole, one cut** | **9.64** | **40.2 + 12.7** |

We had assumed that further bits should go where the planned ones are. But the passes were ordered for four free rows, and have
more columns to spare than rows. And if a planned shard stays on one rank, remaps of the further bits send almost nothing.

## Progress by bytes

Progress was first estimated from the clock and the forecast arithmetic. In a 12-minute step on a slow network it stood at
"forward, 8% done" for two minutes, and the time left swung from 3 to 16 minutes. Now arithmetic is estimated on a clock
that stops during exchange, and exchange from the bytes still to send, at the rate so far.

## 256 ranks on one machine, before the first release

Steps of `qshard train` after the first, on 32 otherwise idle vCPUs (Zen 5) at `b5a5744` and `a8e0c5f`.
The machine's speed drifts, so each row is a pair of neighbouring runs, with the median of two or three
steps. The target is 1.5.

| | 1 rank of 32 threads | 256 ranks | Ratio |
| --- | --- | --- | --- |
| `ladder-30` | 11.0 s | 13.8 s | 1.26 |
| | 21.0 s | 19.4 s | 0.92 |
| `scramble-30` | 28.6 s | 44.2 s | **1.55** |
| | 39.5 s | 59.9 s | **1.52** |
| | 40.6 s | 57.7 s | 1.42 |

The 256-rank plan of `scramble-30` makes 146 passes through memory, and one rank's makes 94.
With two ranks killed in one step, each of the two on 256 ranks committed the same bits as its reference run.
From a killed rank to the next commit takes 0.7 to 1.7 s with 10 ranks, about 2.6 s with 256 and
5.8 s with 1,000 (small states, a heavily loaded machine).

## Withdrawn machines

One pause for each burst would forecast 99% of useful time where 93% was measured, so each machine is charged a pause, which gives 96%. We suspect that
the rest went into starting new machines on the same four cores. Silent losses use the leader's own rule for saved positions. They are forecast at 73% where one run
of ten losses had 78%. No forecast with saved positions has been compared with a run.
