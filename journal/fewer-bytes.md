# Fewer bytes, timed against release 0.2.0

The other entries count vectors. This one asks what a committed step gains. It compares `a7efae3`
with `d89085f`, by `fewer-bytes/measure.py`, on fresh seeds. Every timed step is listed, in seconds.
Energies agreed to 1e-15 wherever two programs or rank counts ran. **No target on several ranks was met, and three of eight families were not timed.**
[busy-links.md](busy-links.md) later found why, and has newer figures.

| Machine | Hardware |
| --- | --- |
| Quiet | 32 vCPUs of a Zen 3 EPYC with AVX2 alone. Nothing else ran on it, but its host is shared |
| Shared | 8 cores set aside on an EPYC machine of 32, whose load was 5 to 13 |

## Where the wire dominates

The quiet machine, 32 namespaces of one core, 100 Mbit/s. One old run, then one new. The target is 1.8 in the geometric mean of eight families.

| Workload | Release | Steps | Busiest link | Busiest processor | GB sent | Gain |
| --- | --- | --- | --- | --- | --- | --- |
| `ladder-24` | Old | 25.3, 26.4, 26.1 | 12.2 | 1.2 | 4.52 | |
| | New | 17.8, 19.5, 16.9 | 9.0 | 1.0 | 3.37 | 1.47 |
| `su2-linear-24` | Old | 24.3, 24.0, 24.5 | 14.4 | 1.6 | 5.19 | |
| | New | 15.2, 15.2, 14.8 | 9.8 | 1.4 | 3.65 | 1.60 |

We had sized the run on the guess that a step takes its wire time. It took 1.5 to 2.1 times that, old and new, so time ran out before
`su2-circular` and `scramble`. The cause was not found. A rank has only 4 or 8 MiB of a vector here, and the shaper's queue of 20 ms may drop
packets when several peers send at once; neither was tested. A second network of namespaces was started beside this one, for `uccsd`,
`uccsd-nature`, `uccsd-mp2` and `lucj`. It printed nothing in 11 minutes, for a reason that is not known, and it may have disturbed these figures.

Three sector families then ran without trouble at `cbb31fc`, on all 32 cores of the shared machine while little else ran: 31 ranks, 300 Mbit/s,
one old run and then one new. Time ran out during `uccsd-mp2`.

| Workload | Release | Steps | Busiest link | Busiest processor | GB sent | Gain |
| --- | --- | --- | --- | --- | --- | --- |
| `uccsd-28` | Old | 15.0, 14.3, 14.6 | 5.0 | 0.9 | 5.10 | |
| | New | 6.98, 7.20, 6.98 | 1.9 | 0.6 | 1.85 | 2.09 |
| `lucj-28` | Old | 18.1, 16.9, 17.1 | 6.4 | 1.3 | 7.01 | |
| | New | 6.21, 6.48, 6.21 | 2.4 | 0.9 | 2.39 | 2.76 |
| `uccsd-nature-28` | Old | 13.5, 13.3, 11.9 | 4.9 | 1.0 | 4.77 | |
| | New | 9.12, 9.06, 8.93 | 3.2 | 0.9 | 3.15 | 1.46 |

These steps take 2.6 to 3.7 times the busiest link's total. Part of that may be that another link is the busiest in each exchange. The shaper also drops packets:
one machine resent 0.6% of its segments, and had 189 retransmission timeouts, over old and new runs together. Neither share has been measured.

## Where wire time equals processor time

The shared machine, 8 namespaces of one core, new code alone. One step at 1 Gbit/s chose the rate. The target is 1.25.

| Workload | Ranks | Mbit/s | Steps | Busiest link | Busiest processor | Over the larger |
| --- | --- | --- | --- | --- | --- | --- |
| `ladder-26` | 8 | 883 | 13.4, 13.4, 13.2 | 9.6 | 8.4 | 1.39 |
| `uccsd-30` | 7 | 920 | 12.3, 12.0, 11.2 | 7.7 | 7.5 | 1.55 |
| `lucj-28`, the first step's rate only | 7 | 1,000 | 5.2 | 2.6 | 4.1 | 1.27 |

On the quiet machine only the first such step ended in time: `ladder-28` on 32 at 1 Gbit/s took 24.7, with 10.4 for the link and 21.2 for the processor.

## One rank

8 threads, two old and two new runs in turn, three steps each. The target is a ratio of medians of at most 1.05.
On the quiet machine two workloads ran at a time, on separate cores. Steps of one program there differ by up to a factor of two, so its
ratios (geometric mean 1.05) settle nothing. The five above 1.05 were timed again on the shared machine, which was steadier. The other seven were not.

| Workload | Machine | Old | New | Ratio |
| --- | --- | --- | --- | --- |
| `ladder-24` | Quiet | 1.64 1.87 2.17 1.52 1.43 1.40 | 1.85 1.89 1.77 1.76 1.90 1.66 | 1.15 |
| | Shared | 0.798 0.786 0.743 0.769 0.775 0.760 | 0.809 0.883 0.810 0.762 0.782 0.773 | 1.03 |
| `uccsd-nature-28` | Quiet | 1.74 1.62 1.87 1.46 1.33 1.23 | 1.94 1.94 1.88 1.81 1.64 1.53 | 1.20 |
| | Shared | 0.979 1.02 1.06 0.908 0.927 0.989 | 0.964 0.982 0.984 0.951 0.945 0.952 | 0.97 |
| `uccsd-pennylane-28` | Quiet | 1.89 1.79 1.67 1.90 2.01 2.19 | 2.15 2.04 1.80 2.35 2.45 2.21 | 1.15 |
| | Shared | 0.849 0.830 0.853 0.839 0.804 0.802 | 0.924 0.902 0.870 0.813 0.793 0.793 | 1.01 |
| `fabric-28` | Quiet | 2.13 2.16 2.33 1.74 3.16 3.13 | 2.55 2.53 2.02 1.82 4.14 3.85 | 1.13 |
| | Shared | 1.29 1.34 1.28 1.26 1.28 1.29 | 1.47 1.42 1.32 1.31 1.24 1.25 | 1.02 |
| `hva-28` | Quiet | 3.02 3.34 3.32 4.14 3.65 3.85 | 3.24 3.73 3.98 4.79 4.89 5.02 | 1.25 |
| | Shared | 2.46 2.43 2.38 2.40 2.49 2.65 | 2.38 2.39 2.30 2.47 2.69 2.57 | 0.99 |
| `scramble-24` | Quiet | 4.02 4.03 3.63 3.87 3.64 3.47 | 4.09 3.90 4.19 3.55 3.52 3.95 | 1.05 |
| `su2-linear-24` | Quiet | 3.04 3.05 2.38 2.75 3.21 3.05 | 2.92 2.87 3.33 2.48 2.86 2.90 | 0.95 |
| `su2-circular-24` | Quiet | 3.88 3.37 3.32 6.45 4.18 4.08 | 4.59 4.09 5.80 3.46 3.02 3.15 | 0.95 |
| `uccsd-28` | Quiet | 1.23 1.28 1.26 1.31 1.35 1.41 | 1.52 1.24 1.31 1.14 1.18 1.27 | 0.97 |
| `uccsd-mp2-28` | Quiet | 5.82 5.66 4.04 4.94 4.51 3.92 | 5.69 5.10 3.82 5.49 4.27 4.30 | 1.00 |
| `lucj-28` | Quiet | 2.33 2.15 2.51 3.11 2.27 2.20 | 3.02 2.21 2.08 2.65 2.12 2.09 | 0.94 |
| `excite-28` | Quiet | 5.06 5.27 5.25 3.78 4.09 5.20 | 3.75 3.92 5.30 4.40 5.48 5.74 | 0.95 |

A slowdown with AVX2 alone is not ruled out, since the second machine is of another kind.

## Two ranks over TCP

The target is 1.3 times one rank, for `ladder-30`. That did not end within five minutes on the quiet machine. This is `ladder-28` on the shared one,
with 8 threads in all, and the parts of the last step.

| Ranks | Steps | Forward | H | Adjoint | Exchange |
| --- | --- | --- | --- | --- | --- |
| 1 | 13.5, 14.2, 13.1 | 2.16 | 5.05 | 5.72 | |
| 2 | 19.6, 19.6, 19.8 | 3.84 | 6.07 | 8.54 | 1.16 |

The ratio is 1.45, as before. Ranks wait little. The passes take longer, as they would if sending took their cores.
