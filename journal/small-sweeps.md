# Small sweeps that seemed slower than in release 0.3.0

[The release's figures](release-figures.md) left three losses unexplained. We compared the plans, the kernels and the time of each action. No source changed as a result.

## The runs

The machine had 32 idle vCPUs of an EPYC (Zen 3, AVX2 alone). `2b308c98` and `a652db9d` took turns on seeds 840101 to 840105, and swapped places in each round.
We used [rounds.py](release-figures/rounds.py) with 20 steps of `uccsd-26`, 7 of `ladder-24` and 2 of `ladder-26`. Answers agreed to 7e-15. The *twin* is a second checkout with the same code for full vectors, so it shows the noise.

| Workload | Code | Step, ms | Forward | H psi | Adjoint |
| --- | --- | --- | --- | --- | --- |
| `uccsd-26@5` | 0.3.0 | 203, 198, 191, 201, 198 | 24.8, 24.3, 22.3, 25.2, 24.9 | 69.5, 67.0, 65.6, 68.6, 67.9 | 45.1, 44.7, 42.1, 46.3, 44.1 |
| | New | 176, 171, 167, 188, 176 | 26.1, 24.8, 24.1, 27.8, 26.0 | 30.1, 30.0, 29.1, 32.4, 30.4 | 53.7, 54.2, 52.4, 57.3, 54.7 |
| `ladder-24` | 0.3.0 | 627, 599, 570, 607, 602 | 115, 109, 104, 110, 109 | 180, 167, 160, 171, 169 | 303, 299, 282, 302, 302 |
| | New | 605, 575, 555, 588, 606 | 114, 110, 111, 110, 118 | 156, 142, 140, 151, 153 | 307, 302, 281, 304, 311 |
| | Twin | 568, 599, 580, 585, 555 | 109, 112, 114, 113, 106 | 145, 151, 142, 148, 138 | 286, 311, 300, 299, 289 |
| `ladder-26` | 0.3.0 | 2,220, 2,220, 2,230 | 377, 408, 399 | 659, 688, 672 | 1,140, 1,080, 1,110 |
| | New | 2,200, 2,080, 2,080 | 424, 378, 405 | 575, 517, 505 | 1,150, 1,140, 1,120 |

## `ladder-24`: the 5% did not recur

Over the ten new runs, the median forward sweep is 2% longer than in 0.3.0, and the adjoint is level. The worst pair is 10% slower, but the twins differ by up to 11% too.

The gate kernels are the same as in 0.3.0. The plan differs, but has no more work. Forward it counts 14.1 trips and 1,551 turns against 14.1 and 1,553, and in the adjoint 28.3 and 1,725 against 30.3 and 1,723.
We suspected the pause points of handovers, but a private cluster has none.

## The first step: later tables, but no later result

| Workload | Code | First step, s | From the command's start to that step's record, s |
| --- | --- | --- | --- |
| `ladder-24` | 0.3.0 | 0.67, 0.64, 0.60, 0.64, 0.62 | 3.19, 3.40, 2.99, 3.22, 3.14 |
| | New | 0.96, 0.80, 0.80, 1.06, 0.98 | 3.13, 2.69, 2.78, 3.19, 2.89 |
| `ladder-26` | 0.3.0 | 2.18, 2.33, 2.23 | 5.13, 5.34, 5.15 |
| | New | 2.68, 2.43, 2.42 | 5.34, 4.94, 5.03 |

A rank builds the tables of H psi on first use, on one thread, since they depend on its own parities. Under a profiler that took 0.43 s for `ladder-26`, of which 98 tables of turns took 0.19.
The rest of the start has become quicker by about as much. We did not try building them beside the forward sweep, which would need another thread in the sealed caches.

## `uccsd-26` on five ranks: the adjoint now has a part of H psi

We first blamed strips, but this plan has none. Its kernel for gates is that of 0.3.0. So we timed every kernel call of both releases, in turn on such a machine, on seeds 840201 to 840203.
These are milliseconds a step, as means over the ranks and 16 steps. Answers agreed to 1e-14. The host disturbed the new code's first round, whose vCPUs waited for 3.9 s against at most 0.4.

| Kernel | Forward, 0.3.0 | Now | Adjoint, 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| Gates | 20.4, 20.0, 19.6 | 23.6, 18.9, 19.4 | 33.6, 33.2, 32.6 | 39.4, 31.1, 32.4 |
| Shuffles | 4 in 1.8, 1.8, 1.7 | 6 in 3.2, 2.7, 2.8 | 5 in 3.4, 3.3, 3.3 | 7 in 5.6, 4.3, 4.4 |
| Drop passes | | | 2.4, 2.4, 2.5 | 2.9, 2.3, 2.4 |
| Late terms | | | | 7.5, 6.3, 6.4 |
| Their check for damage | | | | 1.2, 0.8, 0.8 |
| The whole sweep | 24.9, 24.6, 23.1 | 29.5, 24.4, 24.1 | 44.9, 44.3, 44.2 | 62.6, 51.1, 52.9 |

A `LateTermsPass` applies some of the Hamiltonian's terms within the adjoint sweep, and its time counts as `backward`. In the first table, H psi and the adjoint together fell from 112 ms to 84.
There the forward sweep lost 5% in the median, and 10% in the worst pair. Two more shuffles explain that, at 1 ms together. They surround the second remap, and we left the plan and its placement alone.

## What failed

We tried to win that time back in the kernel, with two changes for AVX2 ([the patch](small-sweeps/without_masks.patch)). Both kept every bit, and neither gained more than the noise, so neither is kept.
The first two columns have the gate passes of the busiest rank on one thread of the Zen 3, in milliseconds. The others are from the rounds above.

| Change | Forward | Adjoint | Forward, 5 ranks | Adjoint, 5 ranks |
| --- | --- | --- | --- | --- |
| None | 45.0, 45.7, 44.8 | 79.8, 80.7, 81.0 | 26.1, 24.8, 24.1, 27.8, 26.0 | 53.7, 54.2, 52.4, 57.3, 54.7 |
| Plain stores for short runs, in place of masked ones | 44.6, 45.0, 45.1 | 78.9, 79.5, 77.6 | 27.9, 25.4, 24.3, 25.4, 27.1 | 56.5, 54.0, 50.2, 53.6, 56.3 |
| That, and negating a vector without a lane mask | 45.0, 45.0, 45.0 | 83.4, 79.4, 78.7 | 24.8, 26.0, 24.0, 26.5, 24.6 | 51.4, 52.4, 50.0, 55.8, 53.3 |

Waking the threads takes a third of a small shuffle's time. But one thread is slower still: the forward shuffles took 4.3 ms instead of 2.8, the adjoint's 9.6 instead of 4.4, and the drop passes 3.2 instead of 2.4. The late terms' check was level.

Six threads run these gates only about 2.4 times as fast as one thread on an idle machine. That is where most could be gained, and we did not find out why.
