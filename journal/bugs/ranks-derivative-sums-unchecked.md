# Damage to the sums of the derivatives was missed while they were added up

State: fixed

**Found by** independent testing of the ranks, by a model.

**How it showed.** By reading, while the other inputs of a step were sealed. A changed word in an angle's sum gave a wrong gradient and no retry. The same held for an energy without a gradient, and for density matrices.

**Cause.** Kernels add to these sums throughout a sweep, so no hash can cover them, and no invariant of the state depends on them.

**Fix.** The last word of an exact sum, which counted addends out of range, is now also the sum of its digits. It is linear, so it goes through the threads' and the ranks' additions, and is checked when the sum becomes a double. A sector's density matrices have one such word for all elements, and marginals must add up to 1. No result changes a bit.

The cost, together with the checks of psi between gates, of copies and of cached tables, in milliseconds: medians and ranges of three alternating runs on a 32-core EPYC.

| Case | Gradient before | After | Energy before | After |
| --- | --- | --- | --- | --- |
| Ising ring, 24 qubits, 4 ranks | 390 (301 to 394) | 445 (394 to 521) | 147 (129 to 165) | 198 (162 to 202) |
| Molecule, full vector of 20 qubits, 4 ranks | 88 (73 to 105) | 101 (94 to 106) | 52 (51 to 59) | 52 (47 to 61) |
| Molecule, sector of 26 qubits, 4 ranks | 674 (659 to 705) | 684 (669 to 719) | 415 (381 to 464) | 494 (472 to 582) |
| 10 qubits, 1 rank | 0.74 (0.70 to 1.08) | 1.08 (1.05 to 1.35) | 0.41 (0.40 to 0.41) | 0.74 (0.47 to 0.79) |

**Test.** `tests/numerics/test_exact.py::test_any_flipped_bit_shows_whatever_is_added_afterwards`, `tests/rank/test_damage.py::test_damage_to_a_sum_is_detected_or_harmless`
