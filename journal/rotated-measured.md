# Rotated bases and strips, measured against release 0.3.0

Each change had been timed by itself, mostly on a crowded machine. These runs time them together, through `qshard train --json --save-state never`,
on 32 vCPUs of an AMD EPYC with AVX2 alone that ran nothing else. Its host is shared. Release 0.3.0 (`2b308c98`) and the new code ran in turn, three times each.
Each pair had a seed that no tuning had seen. The inputs came from another generator of the benchmark families, so `benchmarks` does not give the same files.

In all 42 pairs, the first two energies and the first gradient's norm agreed in the twelve decimals that were printed.

## Gains

A gain is the ratio of the medians. The worst pair is the least ratio on one seed.

| Workload | Step | Worst pair | H psi | Worst pair |
| --- | --- | --- | --- | --- |
| `uccsd-32` | 2.37 | 2.32 | 2.95 | 2.95 |
| `uccsd-34` | 2.26 | 2.20 | 2.93 | 2.73 |
| `uccsd-pennylane-30` | 2.34 | 2.23 | 2.67 | 2.60 |
| `uccsd-mp2-30` | 3.62 | 3.40 | 2.59 | 2.45 |
| `lucj-30` | 1.60 | 1.44 | 2.46 | 2.27 |
| `uccsd-30-cr2` | 1.44 | 1.19 | 1.39 | 1.20 |
| `ladder-28` | 1.12 | 1.06 | 1.63 | 1.51 |
| `hva-26` | 1.01 | 0.94 | 0.95 | 0.88 |
| `uccsd-32`, 8 threads | 1.78 | 1.78 | 2.59 | 2.53 |
| `uccsd-32`, 16 ranks | 1.78 | 1.69 | 2.10 | 1.92 |
| `uccsd-26`, 5 ranks | 1.12 | 0.97 | 1.66 | 1.43 |
| `uccsd-24` | 1.59 | 1.40 | 3.30 | 3.11 |
| `ladder-24` | 1.03 | 1.03 | 1.19 | 1.18 |
| `uccsd-16` | 1.05 | 1.04 | 1.08 | 0.97 |

The medians meet the targets for steps: 2.1 for `uccsd-32` on all cores, 2.0 for `uccsd-pennylane-30`, 1.8 for `uccsd-mp2-30` and 1.4 for `lucj-30`.
So they do for H psi: 2.3 on a sector, 1.8 on 16 ranks, and 1.6 for `ladder-28`. H psi leaves out the exchange, which for a whole step on 16 ranks fell from 2.96, 2.46 and 2.34 s to 1.79, 1.57 and 1.37.

## Misses

- On 8 threads a step of `uccsd-32` gains 1.78 for 2.1. Its sweeps gain only 1.1 there, against 1.9 on 32 threads.
- H psi of `ladder-28` misses 1.6 in one pair. The aim of 3 for a large sector is not reached.
- The adjoint of `ladder-28` is 7 to 11% slower in every pair, which takes back a quarter of what H psi saves. A [needless shuffle](rotated-traffic.md#fewer-shuffles) has since been removed.
- The whole command for five steps of `uccsd-26` on 5 ranks is 6% slower, and 18% in the worst pair, where 5% is allowed. The time is lost outside the timed steps.
- One pair of `hva-26` is 6% slower. Its median steps are level.
- The first command for `uccsd-30-cr2` on a new machine took 25 s, against 6. Later ones took 5, so we take it for compiling.
- Not timed: a real shard of `uccsd-38` with all cores busy (target 2.2), `uccsd-34` and `ladder-28` on 8 threads, `fabric`, a grown ADAPT circuit, and any machine with AVX-512.
  [Full vectors of 38 qubits](rotated-full-vector.md) missed their target of 2.0 on such a machine, and were not timed again here.

## Every run

Seconds, in the order of the seeds. A step and its parts are the medians of a run's steps after the first. The first seed's command includes any compiling that was left.

At `99cb5829`, on seeds 95301 to 95303:

| Workload | Steps | Code | Step | Forward | H psi | Adjoint | Whole command |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-32` | 2 | 0.3.0 | 8.768, 8.756, 7.912 | 1.259, 1.08, 1.063 | 4.464, 4.631, 4.17 | 2.947, 2.95, 2.589 | 23.8, 23.5, 21.4 |
|  |  | New | 3.687, 3.744, 3.406 | 0.6901, 0.6749, 0.6369 | 1.515, 1.557, 1.366 | 1.394, 1.423, 1.321 | 11.6, 11.6, 11.4 |
| `uccsd-34` | 2 | 0.3.0 | 29.77, 27.79, 26.79 | 3.348, 2.904, 3.028 | 18.76, 17.79, 16.55 | 7.388, 6.825, 6.947 | 66.6, 61.8, 59.1 |
|  |  | New | 13.32, 12.3, 12.19 | 1.991, 1.885, 1.811 | 6.559, 6.069, 6.06 | 4.503, 4.084, 4.059 | 31.3, 29.3, 28.9 |
| `uccsd-pennylane-30` | 2 | 0.3.0 | 2.671, 2.726, 2.4 | 0.4764, 0.5029, 0.4778 | 0.9292, 0.9067, 0.8515 | 1.225, 1.277, 1.035 | 11.1, 11.3, 10.2 |
|  |  | New | 1.14, 1.185, 1.077 | 0.2726, 0.2952, 0.266 | 0.339, 0.3482, 0.3168 | 0.4933, 0.5075, 0.4624 | 6.5, 6.6, 6.2 |
| `uccsd-mp2-30` | 2 | 0.3.0 | 5.778, 6.052, 5.446 | 1.498, 1.614, 1.431 | 0.8896, 0.8825, 0.8097 | 3.352, 3.517, 3.168 | 17.6, 18.3, 17.0 |
|  |  | New | 1.699, 1.595, 1.572 | 0.4512, 0.4414, 0.4504 | 0.3624, 0.3401, 0.3288 | 0.8514, 0.7801, 0.7595 | 7.9, 7.5, 7.4 |
| `lucj-30` | 2 | 0.3.0 | 2.917, 2.881, 2.682 | 0.3226, 0.3211, 0.3036 | 1.665, 1.631, 1.497 | 0.8769, 0.8767, 0.8323 | 10.7, 10.6, 9.8 |
|  |  | New | 2.032, 1.805, 1.797 | 0.3317, 0.2945, 0.2854 | 0.7321, 0.6619, 0.6493 | 0.9145, 0.7984, 0.8118 | 8.6, 8.1, 7.8 |
| `uccsd-30-cr2` | 3 | 0.3.0 | 0.4214, 0.4544, 0.5422 | 0.1301, 0.1516, 0.1837 | 0.08605, 0.09259, 0.1194 | 0.1837, 0.1853, 0.2171 | 6.3, 6.3, 6.4 |
|  |  | New | 0.3542, 0.3112, 0.3151 | 0.1091, 0.09642, 0.09676 | 0.07191, 0.06332, 0.06672 | 0.154, 0.1317, 0.1324 | 25.2, 5.1, 5.2 |
| `ladder-28` | 2 | 0.3.0 | 9.482, 9.012, 8.47 | 1.487, 1.441, 1.33 | 3.414, 3.113, 2.881 | 4.448, 4.329, 4.139 | 23.0, 21.9, 20.9 |
|  |  | New | 8.554, 8.055, 8.02 | 1.494, 1.397, 1.458 | 1.973, 1.883, 1.905 | 4.957, 4.648, 4.529 | 21.0, 20.1, 20.0 |
| `hva-26` | 3 | 0.3.0 | 0.3935, 0.3859, 0.3602 | 0.1155, 0.1143, 0.1067 | 0.01008, 0.009298, 0.008538 | 0.2516, 0.2455, 0.2292 | 13.2, 4.4, 4.4 |
|  |  | New | 0.3903, 0.3809, 0.3836 | 0.117, 0.1128, 0.1152 | 0.009945, 0.009521, 0.009744 | 0.2466, 0.2421, 0.2415 | 12.8, 4.3, 4.3 |

At `976ae266`, before the [changes for the cache](rotated-traffic.md), on seeds 84201 to 84203. The host disturbed the third run of 0.3.0 most: its vCPUs waited for 26 s in all, and at most 12 s in any other run.

| Workload | Steps | Code | Step | Forward | H psi | Adjoint | Whole command |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-32`, 8 threads | 2 | 0.3.0 | 15.86, 15.68, 18.16 | 1.504, 1.408, 1.633 | 10.91, 11.14, 12.42 | 3.334, 3.019, 3.979 | 37.9, 37.8, 43.2 |
|  |  | New | 8.934, 7.886, 9.425 | 1.443, 1.086, 1.664 | 4.307, 3.999, 4.717 | 3.065, 2.682, 2.913 | 21.7, 20.0, 22.7 |
| `uccsd-32`, 16 ranks | 2 | 0.3.0 | 11.77, 11.19, 12.03 | 1.174, 1.028, 1.124 | 4.814, 5.141, 5.64 | 2.662, 2.183, 2.754 | 50.1, 35.2, 34.2 |
|  |  | New | 6.945, 6.624, 6.197 | 0.7921, 0.7173, 0.7169 | 2.503, 2.446, 2.41 | 1.731, 1.586, 1.567 | 50.7, 25.2, 21.4 |
| `uccsd-26`, 5 ranks | 5 | 0.3.0 | 0.205, 0.2128, 0.1942 | 0.02435, 0.02543, 0.02135 | 0.06998, 0.06965, 0.06604 | 0.04687, 0.04624, 0.04501 | 8.2, 8.3, 7.8 |
|  |  | New | 0.1775, 0.1832, 0.201 | 0.02375, 0.02676, 0.02645 | 0.04192, 0.0406, 0.0461 | 0.04636, 0.05035, 0.05274 | 8.5, 8.7, 9.2 |
| `uccsd-24` | 12 | 0.3.0 | 0.08081, 0.09175, 0.1328 | 0.01455, 0.01713, 0.02667 | 0.03452, 0.03656, 0.04119 | 0.02649, 0.03077, 0.05293 | 4.7, 5.2, 7.0 |
|  |  | New | 0.05776, 0.05389, 0.0637 | 0.01353, 0.01296, 0.01562 | 0.01109, 0.01087, 0.01258 | 0.02727, 0.02439, 0.02918 | 4.2, 4.1, 4.5 |
| `ladder-24` | 3 | 0.3.0 | 0.6482, 0.6809, 0.6493 | 0.1136, 0.1216, 0.1118 | 0.1795, 0.1869, 0.1775 | 0.3321, 0.3471, 0.3358 | 52.0, 5.7, 6.3 |
|  |  | New | 0.6072, 0.6458, 0.6325 | 0.1121, 0.1147, 0.1156 | 0.1461, 0.1571, 0.1508 | 0.3242, 0.3483, 0.3399 | 47.0, 4.9, 5.5 |
| `uccsd-16` | 40 | 0.3.0 | 0.00424, 0.004263, 0.00603 | 0.0008738, 0.0009204, 0.001009 | 0.0009096, 0.0009719, 0.00153 | 0.00106, 0.001104, 0.001216 | 9.5, 3.5, 3.9 |
|  |  | New | 0.004073, 0.003934, 0.004479 | 0.0008183, 0.000839, 0.0008964 | 0.0009391, 0.0008567, 0.0008962 | 0.001068, 0.001002, 0.001121 | 9.5, 2.8, 2.8 |
