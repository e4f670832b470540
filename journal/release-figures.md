# The figures of release 0.4.0

The manual had three pages of figures from 54 commits, and they contradicted each other. We measured the headline figures again, together, and
[Performance](../docs/reference/performance.md) quotes them. The old pages are kept as [performance](earlier-figures/performance.md), [scaling](earlier-figures/scaling.md) and [capacity](earlier-figures/capacity.md).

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
- The sweeps of `uccsd-26` on 5 ranks are 10% (forward) and 22% (adjoint) slower. We did not find out why.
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
