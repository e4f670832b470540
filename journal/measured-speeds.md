# Choosing ranks by a cluster's own speeds

## Problem

Only `plan` read what `cluster probe` had measured. A real job assumed 100 Gbit/s, so without `--ranks` water in 38 qubits took four
machines, for a forecast 47 s a step at 1 Gbit/s, where one machine takes 2 s. The search also stopped at the first halving that was slower.
On a slow network two ranks are often as slow as four, and one is far quicker than both.

## Where to measure

| Option | Verdict |
| --- | --- |
| A rate in the cluster file | Users would have to know it, and it goes stale |
| The interface's speed in `/sys` | Says nothing of a shaped link or a virtual machine |
| Padding on the leader's control connections | They need not be on the data network, and one event loop cannot tell 10 Gbit/s from 100 |
| The bytes and times in each step's reports | The first step is already the slow one, a single `evaluate` never gains, and a job on one rank learns nothing |
| A probe job submitted by the client | It waits in the queue, and pauses other runs |
| A probe on the job's own first ranks | Chosen. The room is granted anyway, and a failure takes the usual path |

These were judged on paper. Until a cluster is measured, the leader assumes what favours ranks most: 100 Gbit/s and slow cores. A job that
even then stays on one machine needs no measurement. Any other is probed, and launched again. The lease keeps the figures for an hour.

We first meant to measure only the network. But cores of speed 0.4, taken for 1, can make the choice nearly twice too slow, so ranks also time a
few of the job's own passes, drawn by their share of the forecast. On links of 200 and 2,000 Mbit/s, `cluster probe` with the same exchange found 188 and 1,940.

## One plan for any network

A plan fixes the rounding, so it must not follow a measurement. Yet a plan for four ranks is slower on one than a plan for one, and the other way round.
These are forecasts for four machines of two cores: each plan on its best number of ranks, over the best plan, at 1, 10 and 100 Gbit/s.

| Plan for | `uccsd-26` | `lucj-26` | `uccsd-32-water` |
| --- | --- | --- | --- |
| 4 ranks | **1.22, 1.00, 1.00** | **1.20, 1.00, 1.00** | 1.43, 1.00, 1.00 |
| 2 | 1.18, 1.24, 1.14 | 1.17, 1.04, 1.02 | 1.25, 1.32, 1.14 |
| 1 | 1.00, 1.35, 1.17 | 1.00, 1.55, 1.29 | 1.00, 1.22, 1.10 |
| The gates for 4, and H psi for 1 | 1.13, 1.26, 1.12 | 1.11, 1.30, 1.13 | **1.18, 0.97, 0.97** |

No row wins everywhere, so the client makes the plans for each network's best count, adds the last kind, and takes the one whose worst figure is least.
The price is up to three plans in place of two. Slots were left free if they gained under 10%, which added to these figures, and that is now 5%.

## Measured

`python -m benchmarks.rank_choice`: four network namespaces of two cores, on a host whose other cores were overloaded. The same run repeated differed by up to 20%.

| Links | Workload | 1 rank, s | 2 | 4 | Chosen | Its step, s | Over the best |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 Gbit/s | `ladder-24` | 3.46 | 7.72 | 8.16 | 1 | 4.19 | 1.21 |
| | `uccsd-26` | 0.72 | 1.44 | 1.33 | 1 | 0.89 | 1.23 |
| | `uccsd-26`, a later run | 0.49 | 1.14 | 1.02 | 1 | 0.40 | 0.82 |
| | `uccsd-32-water` | 3.01 | 5.82 | 5.73 | 1 | 3.86 | 1.28 |
| 10 Gbit/s | `ladder-24` | 2.84 | 2.43 | 1.45 | 4 | 1.61 | 1.11 |
| | `uccsd-26` | 0.46 | 0.49 | 0.39 | 4 | 0.37 | 0.97 |
| | `uccsd-32-water` | 1.85 | 2.94 | 2.77 | 4 | 2.19 | 1.18 |
| No limit | `ladder-24` | 3.49 | 3.20 | 2.56 | 4 | 2.52 | 0.99 |
| | `uccsd-26` | 0.54 | 0.87 | 0.57 | 4 | 0.58 | 1.08 |
| | `uccsd-32-water` | 1.74 | 3.78 | 2.39 | 4 | 2.85 | 1.64 |

All were taken before the last kind of plan existed. Water misses 1.25 twice. With fast links, four ranks gained
less over one than forecast for every workload, by 1.4 to 2 times or more. The namespaces share one host's memory and hardware threads, which the model of separate machines does not
know, but we did not prove that to be the cause. No link here reaches 100 Gbit/s. For that rate, seven forecasts lie between 1.00 and 1.17.

With the last kind of plan, water ran again on four machines of one core. It took 1.18 times the best step at 1 Gbit/s, where it chose four ranks and one was best,
and 0.84 times with no limit. That run changed both the plan and the cores, so it does not show what the plan gains by itself.
