# The figures of release 0.4.0

The manual had three pages of figures from 54 commits, and they contradicted each other. We measured the headline figures again, together, and
[its manual](earlier-figures/release-0.4.md) quoted them. The old pages are kept as [performance](earlier-figures/performance.md), [scaling](earlier-figures/scaling.md) and [capacity](earlier-figures/capacity.md).

The machine had 32 vCPUs of an AMD EPYC with AVX2 alone, and ran nothing else. Its host is shared. The programs took turns, three times each, on seeds that no tuning had seen.
[rounds.py](release-figures/rounds.py) runs `qshard train --json --save-state never` for 2 steps above 26 qubits, 5 above 20, and else 40. A time is the median of the steps after the first.
`@N` means N ranks that share the cores. The inputs come from `benchmarks.workloads`.

## Against release 0.3.0

`2b308c98` against `eaa9c8b5`, on seeds 730101 to 730103. A gain is a ratio of medians, and the worst pair is the least ratio of steps on one seed.

| Workload | Step in 0.3.0, s | Step now, s | Gain | Worst pair | Forward | H psi | Adjoint | Whole command |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-32` | 8.06 | 3.52 | 2.29 | 2.19 | 1.67 | 2.96 | 1.90 | 2.00 |
| `uccsd.pennylane-30` | 2.89 | 1.2 | 2.41 | 2.30 | 1.86 | 2.65 | 2.66 | 1.93 |
| `uccsd.mp2-30` | 5.74 | 1.6 | 3.58 | 3.49 | 3.07 | 2.66 | 4.36 | 2.59 |
| `lucj-30` | 2.92 | 1.9 | 1.54 | 1.37 | 0.98 | 2.33 | 1.13 | 1.52 |
| `uccsd-32-cr2` | 1.15 | 0.874 | 1.32 | 1.27 | 1.27 | 1.01 | 1.52 | 1.52 |
| `uccsd-38-water` | 4.15 | 0.932 | 4.45 | 4.43 | 4.06 | 5.75 | 5.50 | 1.48 |
| `ladder-28` | 9.93 | 8.15 | 1.22 | 1.15 | 1.06 | 1.72 | 1.07 | 1.17 |
| `hva-26` | 0.422 | 0.416 | 1.01 | 0.95 | 1.02 | 1.06 | 1.02 | 1.23 |
| `uccsd-32@16` | 10.3 | 5.85 | 1.76 | 1.76 | 1.32 | 2.65 | 1.18 | 1.56 |
| `uccsd-26@5` | 0.191 | 0.165 | 1.16 | 1.10 | 0.91 | 2.18 | 0.82 | 1.09 |
| `ladder-24` | 0.585 | 0.59 | 0.99 | 0.96 | 0.95 | 1.13 | 0.95 | 1.15 |
| `uccsd-16` | 0.00441 | 0.00394 | 1.12 | 1.06 | 1.00 | 1.15 | 1.08 | 1.64 |

- No median step is slower beyond the noise. `ladder-24` is level, since its sweeps lose the 5% that H psi gains. One pair of `hva-26` is 5% slower.
- The sweeps of `uccsd-26` on 5 ranks are 10% (forward) and 22% (adjoint) slower. [A later study](small-sweeps.md) has the causes, and did not find the loss of `ladder-24` again.
- Two losses of [the last comparison](rotated-measured.md) are gone: the adjoint of `ladder-28`, and the whole command of `uccsd-26` on 5 ranks.
- The host disturbed the first round of 0.3.0, whose vCPUs waited for 79 s in all, against at most 6 s in any other. That round is never the median of `uccsd.pennylane-30` or `uccsd.mp2-30`, which it slowed most.
- The first seed's commands include any compiling that was left. With it, three of the new code's were slower than 0.3.0's, `uccsd-16` by 5 s.

These are all the runs, in seconds and in the order of the seeds. The difference is the largest from 0.3.0, in the first two energies and the first gradient's norm.

| Workload | Code | Step | Forward | H psi | Adjoint | Whole command | Difference |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-32` | 0.3.0 | 8.841, 8.056, 7.652 | 1.191, 1.064, 1.042 | 5.071, 4.447, 4.332 | 2.476, 2.455, 2.188 | 24.33, 21.5, 21.22 |  |
|  | New | 3.543, 3.524, 3.498 | 0.6391, 0.6366, 0.6361 | 1.52, 1.501, 1.485 | 1.294, 1.298, 1.289 | 21.65, 10.76, 10.73 | 2e-15, 2e-15, 2e-15 |
| `uccsd.pennylane-30` | 0.3.0 | 5.598, 2.704, 2.893 | 1.265, 0.524, 0.5703 | 1.717, 0.8466, 0.8944 | 2.57, 1.298, 1.391 | 15.69, 11.18, 11.57 |  |
|  | New | 1.236, 1.175, 1.201 | 0.3139, 0.3055, 0.3061 | 0.3454, 0.3337, 0.338 | 0.542, 0.5035, 0.5236 | 6.323, 5.988, 6.001 | 4e-15, 5e-15, 3e-15 |
| `uccsd.mp2-30` | 0.3.0 | 8.848, 5.74, 5.578 | 2.723, 1.52, 1.381 | 1.184, 0.856, 0.8483 | 4.889, 3.325, 3.312 | 23.45, 17.44, 17.84 |  |
|  | New | 1.75, 1.605, 1.6 | 0.5084, 0.486, 0.4944 | 0.3549, 0.3218, 0.3215 | 0.8523, 0.762, 0.7511 | 7.351, 6.89, 6.838 | 3e-15, 3e-15, 4e-15 |
| `lucj-30` | 0.3.0 | 3.285, 2.699, 2.925 | 0.3521, 0.2967, 0.3295 | 1.833, 1.493, 1.623 | 1.044, 0.8587, 0.9191 | 12.3, 10.7, 11.22 |  |
|  | New | 1.901, 1.975, 1.759 | 0.3375, 0.3589, 0.3273 | 0.6953, 0.7219, 0.6519 | 0.8161, 0.841, 0.727 | 7.423, 7.398, 7.224 | 3e-15, 3e-15, 3e-15 |
| `uccsd-32-cr2` | 0.3.0 | 1.222, 1.114, 1.152 | 0.2919, 0.2697, 0.28 | 0.2286, 0.2118, 0.2145 | 0.6636, 0.5971, 0.6201 | 8.439, 7.678, 8.019 |  |
|  | New | 0.8976, 0.8738, 0.8544 | 0.2283, 0.2193, 0.2207 | 0.2249, 0.2129, 0.2092 | 0.4085, 0.4069, 0.3931 | 5.382, 5.269, 5.168 | 7e-18, 5e-18, 5e-18 |
| `uccsd-38-water` | 0.3.0 | 4.44, 4.13, 4.151 | 0.5877, 0.5058, 0.5206 | 2.656, 2.454, 2.438 | 1.116, 1.094, 1.116 | 21.68, 15.05, 14.95 |  |
|  | New | 0.9635, 0.9324, 0.9323 | 0.1296, 0.1239, 0.1282 | 0.4409, 0.4234, 0.4267 | 0.2028, 0.2172, 0.189 | 21.97, 10.03, 10.15 | 7e-15, 1e-14, 7e-15 |
| `ladder-28` | 0.3.0 | 9.93, 9.356, 9.977 | 1.539, 1.481, 1.54 | 3.379, 3.261, 3.414 | 4.877, 4.488, 4.891 | 23.76, 22.93, 23.12 |  |
|  | New | 8.212, 8.151, 7.907 | 1.446, 1.5, 1.353 | 1.965, 1.952, 1.97 | 4.672, 4.569, 4.453 | 19.84, 20.21, 19.37 | 3e-15, 3e-15, 3e-15 |
| `hva-26` | 0.3.0 | 0.4219, 0.393, 0.4368 | 0.1236, 0.1159, 0.1275 | 0.01069, 0.009756, 0.01051 | 0.2703, 0.2484, 0.2807 | 13.47, 5.154, 5.717 |  |
|  | New | 0.4176, 0.4133, 0.4159 | 0.1205, 0.1223, 0.121 | 0.009813, 0.009894, 0.01032 | 0.271, 0.2647, 0.2657 | 13.66, 4.575, 4.631 | 0, 0, 0 |
| `uccsd-32@16` | 0.3.0 | 10.27, 10.13, 10.86 | 0.9068, 0.8415, 1.042 | 4.891, 4.433, 5.098 | 2.167, 2.137, 2.31 | 46.75, 30.96, 33.19 |  |
|  | New | 5.848, 5.679, 6.081 | 0.7, 0.6443, 0.686 | 1.849, 1.815, 1.909 | 1.85, 1.841, 1.825 | 36.49, 20.33, 21.28 | 2e-14, 5e-15, 6e-15 |
| `uccsd-26@5` | 0.3.0 | 0.1803, 0.1942, 0.1911 | 0.02149, 0.02362, 0.0236 | 0.06229, 0.06862, 0.06519 | 0.03855, 0.04408, 0.04243 | 7.306, 7.205, 7.601 |  |
|  | New | 0.1634, 0.1653, 0.1672 | 0.02584, 0.024, 0.02581 | 0.02848, 0.02995, 0.03073 | 0.05162, 0.05075, 0.05182 | 6.73, 6.764, 6.643 | 4e-16, 7e-15, 9e-15 |
| `ladder-24` | 0.3.0 | 0.5852, 0.5694, 0.6084 | 0.1009, 0.09712, 0.1079 | 0.1604, 0.1559, 0.1639 | 0.3024, 0.2957, 0.314 | 6.2, 5.906, 6.177 |  |
|  | New | 0.6126, 0.5783, 0.5901 | 0.1124, 0.1062, 0.1061 | 0.1443, 0.1411, 0.1417 | 0.3345, 0.3066, 0.3178 | 5.637, 5.344, 5.361 | 7e-16, 7e-16, 7e-16 |
| `uccsd-16` | 0.3.0 | 0.004359, 0.004607, 0.004409 | 0.0008535, 0.0008514, 0.0008825 | 0.001, 0.00128, 0.0009185 | 0.001048, 0.001195, 0.001142 | 2.897, 3.014, 3.065 |  |
|  | New | 0.004126, 0.003891, 0.003944 | 0.000901, 0.0007425, 0.0008495 | 0.0009002, 0.0008727, 0.0008477 | 0.001158, 0.0009653, 0.001056 | 8.246, 1.843, 1.797 | 0, 0, 0 |

## Against the first working commit

[`883a414`](first-working-commit.md) against `d6bcd890`, on seeds 730301 to 730303, in a second sitting on such a machine. The host disturbed the first round of both, whose vCPUs waited for 25 and 35 s.

| Workload | Step then, s | Step now, s | Gain | Worst pair | Forward | H psi | Adjoint | Whole command |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ladder-24` | 0.778 | 0.552 | 1.41 | 1.35 | 1.80 | 1.19 | 1.39 | 1.05 |
| `scramble-24` | 2.17 | 1.22 | 1.78 | 1.72 | 2.14 | 1.37 | 1.79 | 1.37 |
| `excite-24` | 0.751 | 0.16 | 4.70 | 4.13 | 4.54 | 9.06 | 4.33 | 1.87 |
| `uccsd-24` | 0.316 | 0.0492 | 6.42 | 6.25 | 8.61 | 9.23 | 4.72 | 1.28 |
| `uccsd-28` | 4.45 | 0.313 | 14.20 | 13.46 | 15.82 | 12.69 | 15.64 | 3.18 |
| `ladder-28` | 11.4 | 7.27 | 1.58 | 1.50 | 1.98 | 1.64 | 1.44 | 1.36 |

Most of the gain for `excite` and `uccsd` comes from storing only their sector. With an empty cache, the new code compiles for much longer: its first command for `ladder-24` took 51 s, against 16.
`uccsd-32` ran only with the new code, to see whether the commits since `eaa9c8b5` had changed its speed. They had not, within the noise. Its 16 ranks are compared with its one.

| Workload | Code | Step | Forward | H psi | Adjoint | Whole command | Difference |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ladder-24` | First | 0.8852, 0.7785, 0.7178 | 0.2009, 0.1751, 0.1605 | 0.1813, 0.1585, 0.151 | 0.4844, 0.423, 0.3862 | 16.21, 5.698, 5.325 |  |
|  | New | 0.6535, 0.5522, 0.505 | 0.1178, 0.0972, 0.08824 | 0.1677, 0.1333, 0.1244 | 0.338, 0.3033, 0.2687 | 51.13, 5.427, 5.039 | 7e-16, 7e-16, 7e-16 |
| `scramble-24` | First | 2.637, 2.171, 2.007 | 0.6863, 0.5678, 0.5622 | 0.3375, 0.284, 0.2684 | 1.572, 1.283, 1.15 | 15.37, 12.53, 11.9 |  |
|  | New | 1.503, 1.218, 1.165 | 0.3425, 0.2653, 0.2595 | 0.2619, 0.2073, 0.1985 | 0.8677, 0.7157, 0.6789 | 11.12, 9.142, 8.855 | 8e-16, 7e-16, 7e-16 |
| `excite-24` | First | 0.9537, 0.7507, 0.7256 | 0.2879, 0.2226, 0.2128 | 0.1068, 0.08948, 0.08902 | 0.5147, 0.4179, 0.4026 | 7.434, 5.864, 5.789 |  |
|  | New | 0.2308, 0.1596, 0.1529 | 0.06963, 0.04905, 0.04907 | 0.01294, 0.009871, 0.009251 | 0.139, 0.09659, 0.08819 | 42.64, 3.14, 3.023 | 2e-16, 4e-16, 4e-16 |
| `uccsd-24` | First | 0.3787, 0.3161, 0.3014 | 0.1178, 0.1001, 0.09361 | 0.1069, 0.08826, 0.08786 | 0.1295, 0.1072, 0.1005 | 4.94, 3.838, 3.777 |  |
|  | New | 0.06055, 0.04921, 0.04426 | 0.0151, 0.01162, 0.01051 | 0.01245, 0.009558, 0.009441 | 0.02764, 0.02269, 0.01969 | 3.409, 2.987, 2.828 | 4e-16, 2e-16, 4e-16 |
| `uccsd-28` | First | 4.943, 4.447, 4.112 | 1.295, 1.163, 1.082 | 1.378, 1.284, 1.169 | 2.134, 1.869, 1.739 | 13.36, 11.61, 10.88 |  |
|  | New | 0.3406, 0.3131, 0.3056 | 0.08357, 0.07352, 0.07167 | 0.1053, 0.1012, 0.1007 | 0.1312, 0.1195, 0.1148 | 4.054, 3.648, 3.515 | 9e-16, 9e-16, 9e-16 |
| `ladder-28` | First | 14.66, 11.45, 10.56 | 3.133, 2.501, 2.307 | 3.717, 2.844, 2.603 | 7.672, 5.979, 5.53 | 31.62, 24.43, 23.14 |  |
|  | New | 8.748, 7.269, 7.041 | 1.667, 1.262, 1.23 | 2.185, 1.73, 1.691 | 4.754, 4.151, 3.996 | 21.62, 18.02, 17.69 | 3e-15, 3e-15, 3e-15 |
| `uccsd-32` | New | 3.979, 3.477, 3.123 | 0.7003, 0.6385, 0.5762 | 1.656, 1.417, 1.295 | 1.524, 1.331, 1.171 | 11.97, 10.54, 9.904 |  |
| `uccsd-32@16` | New | 6.457, 6.074, 5.431 | 0.7241, 0.7199, 0.6109 | 2.123, 1.902, 1.662 | 2.146, 1.855, 1.671 | 39.29, 20.84, 19.62 | 2e-14, 3e-15, 8e-15 |

## Against other programs

In the same sitting and on the same seeds, by [peers.py](release-figures/peers.py), `benchmarks.hamiltonian` and `benchmarks.exact_speed`. In each round qshard ran first, and then the other program, both on 32 threads.
We did not try fewer threads for the others. `exact_speed` and water have no seed, so their rounds repeat one input.

| Case | qshard, s | Other program, s | Largest difference |
| --- | --- | --- | --- |
| `ladder-24`, Qulacs with PySCF: the energy and every derivative | 0.5959, 0.557, 0.5537 | 50.56, 44.61, 44.55 | 1e-15, 4e-15, 2e-15 |
| `scramble-24`, the same | 1.458, 1.245, 1.228 | 47.66, 46.01, 45.00 | 6e-16, 4e-15, 1e-15 |
| `random-28`, qsim: 16 amplitudes | 1.534, 1.431, 1.465 | 3.918, 4.135, 4.226 | 9e-10, 1e-9, 1e-9 |
| `volume-28`, the same | 2.039, 1.801, 1.653 | 2.454, 2.568, 2.589 | 2e-10, 1e-10, 2e-10 |
| `lucj-30`, a step against ffsim's energy | 1.808, 1.886, 1.749 | 22.19, 22.11, 21.86 | 5e-14, 5e-14, 9e-14 |
| One LUCJ layer in 28 qubits, with the gradient, against ffsim's formula without a state. Only energies are compared | 0.4694, 0.4737, 0.4684 | 0.2079, 0.2022, 0.1961 | 4e-14, 8e-15, 4e-14 |
| H psi of `cluster-28`, against PySCF's `contract_2e` on a random vector | 0.106, 0.111, 0.112 | 1.45, 1.46, 1.47 | Under 1e-10 from a closed form |
| `exact` at (14, 14), whole commands: 39 applications in 1.4 GiB, against PySCF's 17 in 2.6 | 11.1, 11.0, 11.1 | 34.5, 34.0, 34.3 | 2.3e-10 |

PySCF's energy is the higher one in the last row. It stops at a `conv_tol` of 1e-9, and `exact` at a residual of 1e-10.
`exact` misses its goal of 8 times PySCF's speed at this size. [Below](#exact-at-full-size) is (16, 16), where that goal was set.

| qshard alone | Runs |
| --- | --- |
| Water in 38 qubits by ADAPT-VQE, against full CI's -76.18947 | 1.6 mHa at step 14, after 43.05, 41.96 and 44.89 s. It ends 0.47 mHa above, after 139.4, 139.9 and 141.5 s |
| `exact` at (16, 16) | 121.6 s, 48 applications, 5.45 GiB, and an energy of -8.199849465060. Before it started from random vectors, it took 41 s and 18 |
| `uccsd-38-cr2`, the second step | 30.7 s: forward 5.2, H psi 14.3, adjoint 10.8. 16.9 GiB |

No other program checked the last two. `dc12000d` later gave `exact` 1 to 4 more applications for a molecule, so we timed (14, 14) again at `565da2ef`, in a third sitting.
It took 13.7, 13.1 and 14.8 s with 42 applications, and PySCF 40.2, 38.3 and 38.4. The energies were the same as before to 1e-14. The manual quotes these.

## What reaches the client

No whole state should reach the client unless it asks for one. `python -m benchmarks.client_load 10 12 14 16` counts the bytes that the client receives from a private cluster, and takes its peak memory.
The searches end at a residual of 0.02, and the trainings after two steps. Each figure is from one run, in MiB.

| Orbitals | The state | `exact` | `--states 2` | `--optimize-orbitals` | `transition` with density matrices | `ci_matrix`, which asks for the state |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 0.5 | 0.01 received, 348 peak | 0.01, 380 | 0.02, 397 | 0.08, 231 | 0.49, 224 |
| 12 | 6.5 | 0.01, 349 | 0.01, 350 | 0.03, 407 | 0.16, 243 | 6.6, 250 |
| 14 | 90 | 0.01, 354 | 0.01, 351 | 0.06, 432 | 0.30, 270 | 91, 357 |
| 16 | 1,264 | 0.05, 355 | 0.04, 446 | 0.11, 454 | 0.53, 301 | 1,283, 1,674 |

## Bursts of withdrawals

The rig is that of [handovers](handover.md#evidence), with four spares and two cores, at `ae0ae9f6`. In one run of 923 s, ten bursts withdrew three machines each, with 10 s of notice.
Eleven handovers paused the ranks for 0.7 to 1.5 s each. No step ran again, 31 were committed, and the run had its twin's bits.

The twin's two timed steps took 31.7 and 29.8 s, which would give an impossible 103% of useful time. So we took the run's own 23 steps without a notice or a handover, which took 26.9 to 31.4 s, and 28.7 on average.
That gives **96%**, for a goal of 90%. It was 87% before [a lost notice](bugs/notice-lost-in-a-timeout.md) was fixed.

## Projections

The manual's table is from `qshard plan` at `ae0ae9f6` or just before, on inputs of seed 0. With the same options and 128 machines, `lucj-40` is projected at 49 s a step with 25 Gbit/s and 78 s with 7.5, and `uccsd.mp2-40` at 64 and 140 s.

## The steps again, on the released kernels

The first sitting preceded changes to placements and to how ranks wait. So we repeated it with `e44c03cc`, on seeds 840101 to 840103 and another machine of the same kind. The manual quotes these steps.
No later commit changes what a training's step computes or sends. The answers agreed to 1e-14.

| Workload | Steps in 0.3.0, s | Steps now, s | Gain | Worst pair | Gain of H psi |
| --- | --- | --- | --- | --- | --- |
| `uccsd-32` | 9.829, 7.3, 7.246 | 3.959, 3.666, 3.669 | 1.99 | 1.97 | 2.54 |
| `uccsd-32`, 16 ranks | 11.08, 11.11, 10.59 | 6.531, 5.746, 5.966 | 1.86 | 1.70 | 2.63 |
| `uccsd.pennylane-30` | 2.938, 2.93, 2.954 | 1.323, 1.271, 1.234 | 2.31 | 2.22 | 2.42 |
| `uccsd.mp2-30` | 6.263, 6.466, 6.385 | 1.825, 1.676, 1.784 | 3.58 | 3.43 | 2.65 |
| `uccsd-32-cr2` | 1.464, 1.277, 1.242 | 0.9433, 0.9192, 0.9226 | 1.38 | 1.35 | 0.98 |
| `uccsd-38-water` | 4.295, 4.035, 3.815 | 0.9702, 0.875, 0.9586 | 4.21 | 3.98 | 5.42 |
| `lucj-30` | 3.181, 3.069, 2.805 | 1.988, 1.767, 1.9 | 1.62 | 1.48 | 2.50 |
| `hva-26` | 0.4222, 0.4302, 0.4134 | 0.4272, 0.4074, 0.4231 | 1.00 | 0.98 | 0.99 |
| `ladder-28` | 9.322, 9.181, 9.526 | 7.993, 7.97, 8.551 | 1.17 | 1.11 | 1.58 |
| `ladder-24` | 0.6137, 0.6098, 0.5953 | 0.586, 0.5924, 0.5596 | 1.04 | 1.03 | 1.17 |

`uccsd-32` misses its goal of 2.1 here, and met it with 2.29 in the first sitting. The same goes for the 1.6 of H psi for `ladder-28`, which was 1.72.
That workload's forward sweep was 7% slower than in 0.3.0 here, and 6% quicker there. The host disturbed the first round of 0.3.0.

## `exact` at full size

These ran on another EPYC, with AVX-512, whose other cores were busy. At (16, 16) both programs had the same six cores, and PySCF ran between the two runs of `e44c03cc`. Its OpenBLAS was limited to AVX2.

| Program | Seconds | GiB | Applications | Energy |
| --- | --- | --- | --- | --- |
| `exact`, to a residual of 1e-10 | 334, 376 | 5.38 | 51 | -8.199849465060 |
| PySCF, to a `conv_tol` of 1e-9 | 1,834 | 35.8 | 22 | -8.199849464751 |

So `exact` is 4.9 to 5.5 times quicker, for a goal of 8, and needs 15% of the memory. Each application is 11 to 13 times quicker. The random start and the tighter end take the rest.

Cr2 in 38 qubits had been solved only from guesses, which could skip a state. From a random start, `a652db9d` ended on the same -2086.13816259, after 150 applications and 90 minutes on about ten cores.
