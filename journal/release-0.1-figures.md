# The figures of release 0.1.0

These were the manual's figures for one machine when every state was a full vector. Circuits that conserve electrons or
Sz then ran on a kernel that has since been retired, so their times say nothing about sector storage. The method was that of
[the page of that time](earlier-figures/performance.md#method).

| Machine | Cores | Peak arithmetic | Memory, read and written |
| --- | --- | --- | --- |
| A: AMD Zen 5, AVX-512 | 32 virtual | 720 to 1,230 G FMA/s | 195 to 236 GB/s |
| B: AMD EPYC, AVX2 only | 32 virtual | 200 to 310 G FMA/s | 100 to 115 GB/s |

Both share their hosts, and repeated timings differ by about a tenth. Figures for A are from commit
`fc8337d`, and those of `volume` from `6a5201e`. For separate machines see [scaling.md](earlier-figures/scaling.md).

## Training steps

Seconds from one commit to the next, on one rank with 32 threads, on machine A.

| Workload | qshard | Best peer | Ratio | Target |
| --- | --- | --- | --- | --- |
| `ladder-24` | 0.303 | 32.5, Qulacs with PySCF | 107 | 100 |
| `scramble-24` | 0.641 | 33.2, Qulacs with PySCF | 52 | 40 |
| `excite-24` | 0.114 | 3.59, PySCF in one sector | 31 | 10 |
| `ladder-20` | 0.034 | 1.77, Qulacs with PySCF | 53 | 10 |
| `scramble-20` | 0.061 | 1.70, Qulacs with PySCF | 28 | 10 |
| `excite-20` | 0.026 | 0.371, PySCF in one sector | 14 | 10 |
| `ladder-16` | 0.0088 | 0.219, Lightning with PySCF | 25 | 5 |
| `scramble-16` | 0.0145 | 0.365, Qulacs with PySCF | 25 | 5 |
| `excite-16` | 0.011 | 0.059, PySCF in one sector | 5.4 | 5 |
| `ladder-28` | 4.56 | | | 5 s |
| `ladder-28` on 16 ranks of 2 threads | 5.76 | | 1.26 times one rank's | 1.3 |

With kernels cached, the first step at 20 qubits is committed 2.3 to 2.6 s after the command (target
3). Reading and planning `ladder-38` for 512 ranks takes 8.9 s (target 60).

### Where the time goes

Seconds, and in brackets the share of the machine's arithmetic and memory peaks. Only necessary work
counts: one FMA a double for each rotation (three in the adjoint) or matrix element, and one trip
through memory for each pass. "Other" is clearing, digests and checks.

| Workload | Forward | Hamiltonian | Adjoint | Other |
| --- | --- | --- | --- | --- |
| `ladder-24` | 0.050 (47%, 35%) | 0.102 (30%, 19%) | 0.130 (55%, 29%) | 0.017 |
| `scramble-24` | 0.134 (35%, 56%) | 0.166 (36%, 11%) | 0.315 (45%, 54%) | 0.022 |
| `ladder-28` | 0.749 (51%, 38%) | 1.86 (49%, 17%) | 1.88 (61%, 34%) | 0.068 |
| `excite-24` | 0.028 | 0.022 | 0.047 | 0.017 |

### The first working version against today's

Machine B, alternately, three runs each: the median and the range.

| Workload | `883a414` | `5b29d1d` | Gain | Best peer | Ratio |
| --- | --- | --- | --- | --- | --- |
| `ladder-24` | 0.829 (0.822 to 0.847) | 0.635 (0.622 to 0.660) | 1.3 | 55.7 | 88 |
| `scramble-24` | 2.31 (2.17 to 2.33) | 1.41 (1.40 to 1.49) | 1.6 | 51.7 | 37 |
| `excite-24` | 1.10 (1.04 to 1.11) | 0.154 (0.153 to 0.172) | 7.1 | 3.88 | 25 |

## Forward runs

Seconds. The targets are 4 times the best peer in double precision, and no slower than qsim in single
precision. That best peer is Lightning-Kokkos, except that Aer wins `qft-28`.

| Workload | qshard on A | Ratio, double | Ratio, qsim | qshard on B (`6632c6d`) | Ratio, double | Ratio, qsim |
| --- | --- | --- | --- | --- | --- | --- |
| `qft-26` | 0.131 | 17 | 6.9 | 0.220 | 16 | 7.0 |
| `random-26` | 0.416 | 4.9 | 1.2 | 0.515 | 7.5 | 1.8 |
| `volume-26` | 0.206 | 5.6 | 1.5 | 0.563 | 4.5 | 1.04 |
| `qft-28` | not timed | | | 0.785 | 20 | 10 |
| `random-28` | 0.984 | 12 | 2.1 | 2.11 | 9.5 | 2.1 |
| `volume-28` | 0.92 | 7.2 | 1.5 | 2.13 | 5.7 | 1.2 |

A run of `volume-26` on A two minutes earlier gave 0.334 s, and ratios of 4.8 and 1.1.

## Exported circuits

A step at 24 qubits on machine B, at commit `4b2e0d4`. The last column covers the same circuit as
Qiskit or PennyLane decomposes it, transpiled to CX at level 3, transpiled to CZ, or routed on a line,
as the picture lists. The target is 1.5. [lowering.md](../docs/internals/lowering.md) says how, and where it stops.

| Circuit | Native, seconds | Times faster than | Exported, times the native |
| --- | --- | --- | --- |
| `uccsd`: water, 364 excitations | 0.051 | 5.2, PySCF in one sector | 1.00 to 1.19 |
| `fabric`: nitrogen, Givens and pair rotations | 0.074 | 46, the same | 1.00 to 1.08 |
| `lucj`: ammonia, from ffsim | 0.116 | 29, the same | 0.98 to 1.01 |
| `heisenberg`: a 4 by 6 lattice | 0.207 | 118, Qulacs | 0.99 to 1.02 |
| `trotter`: the same, with constant angles | 0.215 | 90, Qulacs | 1.04 to 1.08 |
| `hubs`: two very busy qubits | 0.794 | 27, Qulacs | 0.92 to 0.93 |
| `excite` | 0.160 | | 1.01 |
| `ladder` | 0.654 | | 0.97 to 1.09 |

These circuits were used to improve the recognition of exports before they were timed. ffsim itself
was not timed, and may well beat the NumPy rotations that the first three are compared with.

## Encodings

A step on machine B at commit `c47510a`, against interleaved Jordan-Wigner at the same width.

| Workload | Seconds | Times as long | Target |
| --- | --- | --- | --- |
| `ladder-24`, blocked spins | 0.727 | 1.05 | The same |
| `excite-24`, blocked spins | 0.163 | 0.59 | The same |
| `ladder-24`, parity | 0.810 | 1.17 | 5 |
| `ladder-24`, Bravyi-Kitaev | 0.685 | 0.99 | 5 |
| `ladder-24`, parity tapered from 26 qubits | 1.05 | 1.52 | 5 |

Interleaved `excite-24` took 0.278 s in that run, for a reason that we do not know. Against its usual
0.154 s the ratio is 1.06.

## Missed targets

| Case | By how much | Profile |
| --- | --- | --- |
| A step through PennyLane | 3.1 for 1.2, or 1.7 with `FixedHamiltonian` | PennyLane takes 0.34 s, or 0.15 s, to build the tape at every call, before any device is asked |
| `ladder-24` and `scramble-24` on B | 88 for 100, and 37 for 40 | The adjoint sweep is over half of the step. qshard loses more without AVX-512 than Qulacs does |
| The first step of `excite-20` on B (`6632c6d`) | 4.0 s for 3 | Not profiled on B. On A, importing, starting Numba, reading and planning take about 1.5 s |
