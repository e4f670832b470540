# Whole steps against release 0.4.1

Each lever's own file has its gain alone. This one has them together.

## One machine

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

## Limited links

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
