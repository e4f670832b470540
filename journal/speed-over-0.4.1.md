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
We did not time the same step with `--storage sector`. Refitting those rates comes next.
