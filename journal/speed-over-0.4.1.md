# Whole steps against release 0.4.1

Each lever's own file has its gain alone. This one has them together.

All figures are from 32 quiet vCPUs of an EPYC, at fc6853d1, with default options and a new seed. The releases took turns, the new one second, and each ran three times.

## Limited links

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

### The grid by itself

One more run had `--rounding none`. [Kept states](kept-states.md) save less without a grid, and these gains include that.

| | `uccsd-28` | `uccsd-mp2-28` | `lucj-28` | ADAPT | `su2-linear-24` | `ladder-24` | `scramble-24` | `cz-22` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Step without it, s | 11.8 | 18.4 | 11.1 | 10.0 | 16.5 | 15.1 | 26.4 | 10.0 |
| Gain of the step | 1.28 | 1.33 | 1.30 | 0.97 | 1.12 | 1.18 | 1.03 | 1.13 |
| Times fewer bytes | 1.72 | 1.81 | 1.56 | 1.59 | 1.36 | 1.40 | 1.38 | 1.40 |
| Wanted | 1.45 | 1.45 | 1.4 | | 1.25 | 1.25 | 1.25 | |

The steps gain 1.16 in the geometric mean, on the shared cores, where we wanted 1.2.

## One machine

Each figure is the second of two steps, with random angles and nothing else running. Both steps' energies agreed to all 12 decimals. The host's speed drifts, so compare within a column.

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

## Earlier figures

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
