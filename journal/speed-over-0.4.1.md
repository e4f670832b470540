# Whole steps against release 0.4.1

Each lever's own file has its first figures. This one has them together, and then with one lever off at a time. [Separate machines](large-runs-0.5.0.md) have their own file.

All figures are from 32 vCPUs of an EPYC that ran nothing else, with default options and new seeds. The releases took turns, the new one second, and each ran three times.

## Limited links

**We wanted steps twice as quick for molecules, and have not shown it.** Their geometric mean gained 1.7 in one sitting and 1.3 in another, and each sitting had a flaw.

Each case has 16 namespaces with a vCPU each, and two cases ran at a time. Each figure is a run's second step. Energies agreed to 5e-14.
The first four have trained angles: 20 steps of L-BFGS for UCCSD, up to 40 of `solve` for LUCJ, and an ADAPT circuit that grew to 1,200 angles. `cz-22` is `su2-linear-22` with CZ on all pairs for each staircase.

**The rates follow a rule.** At each family's [full-size site](true-rates.md#both-releases-at-these-rates), 0.4.1's `plan` gives a ratio of the link's time to the cores' time, with the cores' cost of sending.
We measured 0.4.1's bytes and processor time on unlimited links, and chose the rate with the same ratio. ADAPT takes that of `uccsd-mp2`.

### First sitting: a quiet host, but links that were measured wrongly

At 77369153, before the [serial work](serial-work.md) was cut. Pairs give 0.4.1 and then the new release.

| | Ratio | Mbit/s | 0.4.1, s | New, s | Gain of the medians | Wanted | Busiest link, s | Processor, s | GB at the interfaces | `plan`, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-28` | 1.71 | 360 | 3.21, 2.88, 2.89 | 2.21, 2.01, 2.04 | 1.42 | 1.5 | 1.81, 0.76 | 1.06, 1.71 | 1.12, 0.46 | 2.47, 1.66 |
| `uccsd-mp2-28` | 3.05 | 250 | 33.1, 33.5, 34.0 | 16.2, 16.0, 16.4 | 2.07 | 1.5 | 17.3, 8.7 | 5.4, 11.3 | 7.54, 3.72 | 21.1, 14.0 |
| `lucj-28` | 1.08 | 440 | 3.23, 3.19, 3.37 | 2.31, 2.28, 2.26 | 1.42 | 1.5 | 2.16, 1.25 | 1.85, 1.95 | 1.65, 0.95 | 2.79, 2.12 |
| ADAPT | 3.05 | 200 | 7.41, 7.27, 7.57 | 3.54, 3.59, 3.48 | 2.09 | 1.5 | 3.88, 2.34 | 1.15, 1.74 | 1.29, 0.73 | 4.98, 3.60 |
| Their geometric mean | | | | | **1.72** | 2.0 | | | | |
| `su2-linear-24` | 1.52 | 350 | 6.55, 6.47, 6.51 | 4.04, 4.03, 3.83 | 1.62 | 1.8 | 4.03, 2.42 | 2.64, 2.64 | 2.81, 1.68 | 5.26, 3.55 |
| `ladder-24` | 1.75 | 400 | 6.14, 5.37, 5.50 | 3.67, 3.66, 3.62 | 1.50 | 1.5 | 3.29, 2.02 | 1.84, 2.35 | 2.62, 1.61 | 4.25, 2.94 |
| `scramble-24` | 3.93 | 340 | 34.2, 31.8, 34.5 | 15.8, 15.6, 15.7 | 2.19 | 1.5 | 22.7, 13.5 | 5.3, 8.9 | 15.4, 9.13 | 26.2, 16.3 |
| `cz-22` | 3.97 | 320 | 11.9, 10.8, 11.0 | 3.36, 3.35, 3.35 | 3.29 | 1.7 | 7.81, 2.52 | 1.73, 1.65 | 4.99, 1.61 | 9.05, 3.27 |

**The flaw:** a cluster keeps its measured speeds for an hour, and 0.4.1's first job was the one without a limit. So its ranks were placed for quick links, which probably flatters the gains.
The new release's cluster first ran at the limit of its first case, and kept that figure for a second one.

The new steps take 1.16 to 2.7 times their link's time, where 1.15 is wanted. `plan` had the probed core speed of 0.53, and was from 20% short to 4% long for the new release.
Its bytes before packing were within 2% of those sent. Its bytes on the wire were within 3% for random angles, and 13 to 23% too many for trained ones.

### Second sitting: fresh clusters, but a busy host

At 648f05a4, with the same rates, generators and seed. Each case had new clusters, which met only the limited links. A run was stopped after its second step.

| | 0.4.1, s | New, s | Gain of the medians | Processor, s | 0.4.1's link over its processor time, and wanted |
| --- | --- | --- | --- | --- | --- |
| `uccsd-28` | 3.00, 3.09, 3.11 | 3.10, 3.24, 2.95 | **1.00** | 2.16, 2.69 | 0.83, 1.71 |
| `uccsd-mp2-28` | 39.6, 33.5, 33.8 | 19.0, 17.7, 16.9 | 1.91 | 12.2, 13.9 | 1.42, 3.05 |
| `lucj-28` | 3.66, 3.41, 3.54 | 3.19, 2.96, 3.13 | 1.13 | 3.10, 2.83 | 0.70, 1.08 |
| Their geometric mean | | | **1.29** | | |
| `su2-linear-24` | 6.32, 6.32, 6.28 | 5.40, 4.87, 4.76 | 1.30 | 4.71, 4.06 | 0.85, 1.52 |
| `ladder-24` | 4.85, 4.89, 5.03 | 4.63, 4.58, 4.45 | 1.07 | 3.41, 3.73 | 0.96, 1.75 |
| `scramble-24` | 41.4, 31.0, 31.7 | 26.0, 23.9, 23.9 | 1.33 | 11.0, 13.4 | 2.07, 3.93 |

**The flaw:** 0.4.1 took 1.7 to 2.3 times the processor time of the first sitting, and we had not measured the rates again. So the cores limited the new release in every case, against our rule.
During `uccsd-mp2` and `scramble` the vCPUs also waited for their host for a sixth of the time. The links' times were within 1% of the first sitting's. ADAPT and `cz-22` did not fit in the time.

Two things hold in both sittings. The busiest link carries 1.6 to 2.4 times fewer bytes, or 3.1 for `cz-22`. And that shortens a step only while the link limits it: where cores do, the new release is about level.
The new release's processor time for `uccsd-mp2` fell from 2.1 times 0.4.1's to 1.14 times, which fits the cut in serial work, but the hosts differed.

### One lever off at a time

These ran in turn with the second sitting's runs, so **the cores limited them, and they understate a gain on slow links.** Kept states were switched off in the source, and the grid by `--rounding none`. The kernel counted the bytes.

| | `uccsd-28` | `lucj-28` | `su2-linear-24` | `ladder-24` | `uccsd-mp2-28` | `scramble-24` |
| --- | --- | --- | --- | --- | --- | --- |
| No grid, s | 3.15, 3.19, 2.92 | 5.29, 3.99, 3.62 | 5.74, 5.44, 5.40 | 4.65, 4.94, 5.17 | 47.2 | 48.8 |
| The grid's gain | 1.02 | 1.27 | 1.12 | 1.08 | One disturbed run | The same |
| Times fewer bytes, and wanted | 1.72, 1.45 | 1.63, 1.4 | 1.36, 1.25 | 1.39, 1.25 | 1.87, 1.45 | 1.38, 1.25 |
| No kept states, s | 2.99, 2.77, 2.77 | 3.05, 3.26, 3.09 | 5.10, 4.90, 5.08 | 4.25, 4.34, 4.41 | 18.1 | 26.0 |
| Their gain | **0.89** | 0.99 | 1.04 | **0.95** | 1.02 | 1.09 |
| Times fewer bytes | 1.22 | 1.15 | 1.17 | 1.23 | 1.28 | 1.34 |
| A tenth of the pairs slow, s | 3.22, 3.13, 3.06 | | 5.05, 5.26, 5.22 | | | |
| Times as long, where 1.3 is allowed | 1.01 | | 1.07 | | | |

The grid gains 1.12 in the geometric mean of the first four, where we wanted 1.2. Kept states cost up to a tenth where the cores are the limit.
Each flow of a slow pair had 7% of the link. That is a mild test, since the links had time to spare.

**Lent psi still has no figure on quiet cores.** `su2-linear-26` on 16 ranks does not lend with 1,200 angles. With eight layers it does, and `plan` counts 2.26 GB for 5.17, but that case did not fit in the time.

**Merged rotations,** switched off in the source and in turn on one machine: a step of `su2.linear-28` took 10.7, 10.5 and 10.6 s without them, and 9.8, 9.6 and 8.8 with them. That is a gain of 1.10, and of 1.26 for the sweeps.

## One machine

These are at fc6853d1. Each figure is the second of two steps, with random angles and nothing else running. Both steps' energies agreed to all 12 decimals. The host's speed drifts, so compare within a column.

| Seconds, 0.4.1 and then new | Run 1 | Run 2 | Run 3 | Gain of the medians |
| --- | --- | --- | --- | --- |
| `su2-linear-28` | 11.33, 7.97 | 10.26, 6.80 | 11.25, 7.47 | 1.51 |
| `ladder-28` | 7.63, 6.91 | 6.44, 6.16 | 7.20, 6.54 | 1.10 |
| `uccsd-34` | 15.18, 11.87 | 12.51, 10.14 | 13.10, 9.91 | 1.29 |
| `uccsd-mp2-32` | 6.39, 5.66 | 5.68, 5.06 | 6.17, 5.04 | 1.22 |
| `lucj-32` | 8.73, 6.51 | 7.00, 6.42 | 6.93, 6.15 | 1.09 |
| `uccsd-32` on 16 ranks | 6.00, 5.47 | 5.33, 4.93 | 5.63, 5.20 | 1.08 |
| The same, new with `--rounding none` | 4.95 | 4.95 | 4.59 | 1.14 |

The first five gain **1.23** in the geometric mean, where we wanted 1.25. None is slower. The grid costs 5% on 16 ranks of one machine (0, 11 and 13% within the runs), where we allowed 3.

The sweeps have most of the gain. H psi gained 1.1 for `su2-linear-28`, `ladder-28` and `uccsd-34`, 1.2 for `lucj-32` and 1.1 for `uccsd-mp2-32`. On 16 ranks it rose from 1.8 to 2.3 s.

## Against the first working commit

[`883a414`](first-working-commit.md) and 648f05a4 took turns on three new seeds, by [rounds.py](release-figures/rounds.py), on the second sitting's host. Their answers agreed to 3e-15.

| Seconds a step | First | Now | Gain of the medians |
| --- | --- | --- | --- |
| `ladder-28` | 17.9, 17.5, 17.5 | 11.7, 11.7, 11.8 | 1.50 |
| `scramble-24` | 2.97, 2.99, 2.99 | 1.88, 1.95, 1.91 | 1.56 |
| `uccsd-28` | 7.27, 7.06, 7.23 | 0.518, 0.493, 0.504 | 14.3 |

Release 0.4.0 had [gained](release-figures.md#against-the-first-working-commit) 1.58, 1.78 and 14.2 on another host, so these three show no further gain on one machine.

A loop of six chains of multiply-adds reached 405 G a second there, at which the rotations of `ladder-28` take 3.2 of its sweeps' 8.5 s.
`benchmarks.limits` finds only 224 G with AVX2, probably since its twelve chains do not fit the registers. So its shares of the peak are too high there.

## Earlier figures

### Limited links on shared cores

These are at fc6853d1.

Each case has 16 namespaces of one core, and each figure is the second of three steps. Energies agreed to 1e-13.
The first four have trained angles: 20 steps of L-BFGS for UCCSD, 39 for `solve`'s own LUCJ, and 41 for an ADAPT circuit that grew to 1,200 angles on `uccsd-28`'s molecule. `cz-22` is `su2-linear-22` with CZ on all pairs for each staircase.

| | Mbit/s | 0.4.1, s | New, s | Gain of the medians | Wanted | Busiest link, s | Its gain | GB on the wire | `plan`, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-28` | 60 | 13.8, 14.4, 13.9 | 9.2, 9.0, 9.6 | 1.52 | 1.5 | 11.7, 4.8 | 2.44 | 1.21, 0.48 | 6.2 |
| `uccsd-mp2-28` | 300 | 18.2, 20.1, 18.6 | 20.0, 13.4, 13.9 | 1.34 | 1.5 | 12.6, 6.5 | 1.94 | 6.47, 3.24 | 9.8 |
| `lucj-28` | 100 | 11.3, 18.2, 11.1 | 8.2, 9.5, 8.5 | 1.32 | 1.5 | 9.5, 5.7 | 1.66 | 1.65, 0.99 | 7.5 |
| ADAPT | 250 | Not recorded, 8.9, 8.8 | 9.2, 10.2, 10.3 | **0.86** | 1.5 | 4.2, 2.4 | 1.73 | 1.87, 1.07 | 3.7 |
| Their geometric mean | | | | **1.23** | 2.0 | | 1.92 | | |
| `su2-linear-24` | 100 | 17.8, 17.6, 17.9 | 13.5, 14.8, 15.2 | 1.20 | 1.8 | 14.1, 8.5 | 1.66 | 2.81, 1.69 | 10.0 |
| `ladder-24` | 100 | 16.6, 16.4, 16.7 | 12.1, 13.5, 12.8 | 1.30 | 1.5 | 13.1, 8.1 | 1.62 | 2.62, 1.62 | 9.5 |
| `scramble-24` | 300 | 28.9, 29.1, 29.0 | 20.8, 25.7, 25.5 | 1.14 | 1.5 | 25.8, 15.2 | 1.70 | 15.5, 9.1 | 17.8 |
| `cz-22` | 150 | 19.4, 18.9, 19.2 | 9.0, 8.9, 8.6 | 2.16 | 1.7 | 16.6, 5.4 | 3.10 | 4.98, 1.60 | 6.3 |

**Only `uccsd-28` and `cz-22` meet their targets.** The new steps take 1.5 to 2.1 times their link's time, and ADAPT's 4.2, where 1.15 is wanted. `plan` is 12 to 33% short, and 64% for ADAPT.

**The set-up had a flaw: the links were not the only limit.** To save time the eight cases ran side by side, so four ranks shared each core. In [traced steps](where-the-time-goes.md#with-the-grid-on-limited-links) the cores were idle for only 11 to 12% of the time, and a computing rank was on its core for under a third of it.
`plan` was told of whole cores. ADAPT's rate was also too high, since it was chosen before its bytes were known. The links' times are counted by the kernel, and do not depend on this. We expect the gains on unshared cores to lie between the two columns. [On separate machines](large-runs-0.5.0.md#is-the-gain-over-041-real), other sizes gained 1.05 to 1.45 in the mean.

**The new release can need more processor time.** The busiest machine's rose from 6.8 to 8.9 s for `uccsd-mp2-28`, from 7.6 to 9.7 for `scramble-24`, from 1.5 to 1.8 for `uccsd-28` and from 2.4 to 2.6 for ADAPT. So where cores limit several machines, a step can be slower than with 0.4.1, as ADAPT's was.

`plan`'s bytes before packing were within 1.5% of those sent. Its bytes on the wire were within 3% for random angles, and 13 to 22% too many for trained ones.

    python -m benchmarks.limited_links WORKLOAD --machines 16 --mbit RATE --steps 1 --python OLD_OR_NEW

#### The grid on shared cores

One more run had `--rounding none`. [Kept states](kept-states.md) save less without a grid, and these gains include that.

| | `uccsd-28` | `uccsd-mp2-28` | `lucj-28` | ADAPT | `su2-linear-24` | `ladder-24` | `scramble-24` | `cz-22` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Step without it, s | 11.8 | 18.4 | 11.1 | 10.0 | 16.5 | 15.1 | 26.4 | 10.0 |
| Gain of the step | 1.28 | 1.33 | 1.30 | 0.97 | 1.12 | 1.18 | 1.03 | 1.13 |
| Times fewer bytes | 1.72 | 1.81 | 1.56 | 1.59 | 1.36 | 1.40 | 1.38 | 1.40 |
| Wanted | 1.45 | 1.45 | 1.4 | | 1.25 | 1.25 | 1.25 | |

The steps gain 1.16 in the geometric mean, on the shared cores, where we wanted 1.2.

### Before the grid: one machine

32 quiet vCPUs of an EPYC without AVX-512, at d136bd8d, with random angles from a new seed. Each run gives the median of two steps after the first. The releases took turns, and the host got quicker from run to run, so compare within a column. First energies agreed to all 11 decimals.

| Seconds, 0.4.1 and then new | Run 1 | Run 2 | Run 3 | Median gain |
| --- | --- | --- | --- | --- |
| `su2-linear-28` | 13.21, 12.31 | 11.25, 10.28 | 11.37, 9.85 | 1.09 |
| `ladder-28` | 8.81, 8.08 | 7.79, 7.07 | 8.22, 6.23 | 1.10 |
| `uccsd-34` | 15.05, 15.13 | 14.37, 14.35 | 13.24, 13.56 | 0.99 |
| `uccsd-mp2-32` | 6.91, 6.88 | 6.64, 6.78 | 6.38, 6.39 | 1.00 |
| `lucj-32` | 10.05, 6.67 | 8.43, 6.54 | 6.96, 6.01 | 1.29 |
| `uccsd-32` on 16 ranks | 6.33, 6.09 | 6.40, 6.23 | 5.38, 5.67 | 1.03 |
| `ladder-26` on 7 ranks | 3.83, 3.68 | 3.58, 3.53 | 2.94, 3.05 | 1.01 |

The first five gain 1.09 in the geometric mean, where we wanted 1.25. The new release always ran second, which the host's drift favours.

**[Even storage](even-tour.md) gives the kernels' gain away here.** The sweeps of `uccsd-34` fell from 6.6 to 3.9 s, but H psi rose from 7.6 to 10.1, since it now measures the densities. The planner chooses it from rates that are [too low for rotated passes](rotated-kernel.md).
We did not time the same step with `--storage sector`. Its tour has since become [one pass](even-tour.md#on-one-machine).

### Before the grid: limited links

16 namespaces of one core each on 32 vCPUs of an EPYC, at dc3af32e, with random angles from a new seed. Each figure is the second of three steps. The releases took turns, and the six cases ran side by side. Energies agreed to 1e-14.

| | Mbit/s | 0.4.1, s | New, s | GB a step | Gain of the medians |
| --- | --- | --- | --- | --- | --- |
| `uccsd-28` | 70 | 10.7, 12.0, 10.6 | 9.4, 9.5, 9.3 | 1.15, 0.93 | 1.14 |
| `lucj-28` | 100 | 10.6, 10.6, 11.1 | 10.7, 10.6, 10.8 | 1.78, 1.78 | 0.99 |
| `uccsd-mp2-28` | 300 | 19.0, 18.7, 18.9 | 19.4, 19.2, 18.7 | 8.06, 7.94 | 0.99 |
| `su2-linear-24` | 100 | 16.4, 16.5, 16.7 | 13.3, 13.8, 13.6 | 3.02, 2.31 | 1.22 |
| `ladder-24` | 100 | 15.1, 15.1, 15.4 | 15.2, 15.4, 15.7 | 2.82, 2.82 | 0.98 |
| `su2-linear-24`, a tenth of the pairs at 14 Mbit/s a flow | 200 | 33.9, 34.1, 34.0 | 8.7, 8.3, 8.1 | 3.02, 2.31 | 4.1 |

The first five gain only 1.06. Their bytes show that most levers were not taken: [states are kept](kept-states.md) only from 256 MiB a vector, which `lucj-28`, `uccsd-mp2-28` and `ladder-24` do not reach. So these sizes do not stand for the full one, and a user with such a problem on slow links gains nothing yet.

A whole run of `uccsd-mp2-28`, with its start and three steps, took 129 to 134 s, against 87 to 96. Planning took twice as long, [which is mended](planner-cliffs.md#planning-time-again).

    python -m benchmarks.limited_links WORKLOAD --machines 16 --mbit RATE --steps 1 --python OLD_OR_NEW
