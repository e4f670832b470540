# A flipped bit in an optimizer's scalars was committed

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** Adam's power of beta 1 changed from 0.81 to 0.56 during a step. Nothing was reported, and the run ended 0.28 from its twin. SPSA's probe energy did the same.

**Cause.** A seal held a list of arrays, which somebody had to write. For the scalars that list had a copy, and later fields were not on it at all.

**Fix.** `numerics/custody.py` seals a value by its whole encoding, so no field can be left out. The request has the leader's hash, and the report the rank's. The test does not list the values either: it finds them in the worker and in the variables of the calls under way. It showed three more that we had overlooked: the scales of a sector's density matrices, Davidson's eigenvalues and the factors of Lanczos's second trip. Its first version missed the last of these, since it counted a wrong report as caught if the next request failed.

**Cost.** Seconds a step on 32 quiet vCPUs of an EPYC, each the median of steps 2 to 4, in three alternating runs.

| Code | `ladder-28` | `uccsd-32` | `uccsd-32@16` |
| --- | --- | --- | --- |
| 0.4.0 | 7.61, 8.26, 8.29 | 3.38, 3.40, 3.48 | 5.89, 5.82, 5.67 |
| With [the check of the adjoint's copies](ranks-adjoint-copy-unchecked.md) | 8.43, 7.66, 8.13 | 3.65, 3.31, 3.45 | 5.80, 5.46, 5.61 |
| 0.4.0, in a second series | 9.33, 8.17, 8.40 | 4.75, 3.58, 3.46 | 6.24, 6.15, 5.66 |
| Also with the seals, the limit on noise and [the check of rotated bases](ranks-swap-in-rotated-basis-unseen.md) | 8.60, 8.53, 7.66 | 4.05, 3.84, 3.33 | 6.21, 6.22, 6.09 |

The last medians are 2%, 7% and 1% higher, and all within the old range, since the host was noisy. Those three fixes were not timed one by one.

**Test.** `tests/rank/test_resting_values.py`
