# A flipped bit in an optimizer's scalars was committed

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** Adam's power of beta 1 changed from 0.81 to 0.56 during a step. Nothing was reported, and the run ended 0.28 from its twin. SPSA's probe energy did the same.

**Cause.** A seal held a list of arrays, which somebody had to write. For the scalars that list had a copy, and later fields were not on it at all.

**Fix.** `numerics/custody.py` seals a value by its whole encoding, so no field can be left out. The request has the leader's hash, and the report the rank's. The test does not list the values either: it finds them in the worker and in the variables of the calls under way. It showed three more that we had overlooked: the scales of a sector's density matrices, Davidson's eigenvalues and the factors of Lanczos's second trip. Its first version missed the last of these, since it counted a wrong report as caught if the next request failed.

It later showed one more as soon as that was written: the mean of an operator, while `exact` measures its spread.

**Cost.** Seconds a step on 32 quiet vCPUs of an EPYC: the median and the range of three rounds, in which the commits took turns. Each row adds to the one above.

| Code | `ladder-28` | `uccsd-32` | `uccsd-32@16` |
| --- | --- | --- | --- |
| 0.4.0 | 7.92 (7.53-8.61) | 3.53 (3.50-3.70) | 5.97 (5.92-6.24) |
| [The check of the adjoint's copies](ranks-adjoint-copy-unchecked.md) | 7.77 (7.70-8.45) | 3.66 (3.60-3.70) | 6.17 (6.17-6.39) |
| These seals, and [the limit on noise](ranks-adam-magnifies-noise.md) | 8.35 (8.22-8.83) | 3.60 (3.54-3.93) | 6.03 (5.95-6.11) |
| The fixes of positions, of Pauli rounds and of the variance | 8.12 (7.99-8.13) | 3.60 (3.56-3.68) | 5.89 (5.84-6.11) |
| [The check of rotated bases](ranks-swap-in-rotated-basis-unseen.md) | 8.14 (8.13-8.75) | 3.79 (3.62-3.95) | 6.09 (6.09-6.27) |
| Later changes to the limit on noise and to the tables' seals | 8.31 (8.03-8.46) | 3.53 (3.48-3.71) | 6.21 (6.14-6.33) |
| In a second series, before the next row | 8.93 (8.34-9.23) | 3.95 (3.80-4.08) | 6.17 (6.10-6.26) |
| [The gradient's weighted sum](ranks-defect-in-h-psi-passes-rehearsal.md), and tables that are built twice | 8.49 (8.38-8.79) | 3.82 (3.67-3.92) | 6.21 (5.99-6.23) |

The first series ends 5%, 0% and 4% above 0.4.0, within its ranges. Only the check of rotated bases stands out from the noise. H psi was slower with it in all nine pairs: its medians rose from 1.97, 1.49 and 1.84 s to 2.08, 1.62 and 1.95 s.

Shortly before the release, 0.4.0 and 2e4310de took turns three times on a noisier host. The medians were 10.0 (8.7-11.0), 4.35 (3.6-5.6) and 6.41 s (6.2-6.7) for the former, and
9.25 (8.7-9.5), 4.17 (3.8-4.3) and 6.16 s (6.0-6.4) for the latter. Their processor times agreed to 0.1%.

**Test.** `tests/rank/test_resting_values.py`
