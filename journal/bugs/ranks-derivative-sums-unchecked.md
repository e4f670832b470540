# Damage to the sums of the derivatives was missed while they were added up

State: fixed

**Found by** independent testing of the ranks, by a model.

**How it showed.** By reading, while the other inputs of a step were sealed. A changed word in an angle's sum gave a wrong gradient and no retry. The same held for an energy without a gradient, and for density matrices.

**Cause.** Kernels add to these sums throughout a sweep, so no hash can cover them, and no invariant of the state depends on them.

**Fix.** The last word of an exact sum, which counted addends out of range, is now also the sum of its digits. It is linear, so it goes through the threads' and the ranks' additions, and is checked when the sum becomes a double. A sector's density matrices have one such word for all elements, and marginals must add up to 1. No result changes a bit.

**Test.** `tests/numerics/test_exact.py::test_any_flipped_bit_shows_whatever_is_added_afterwards`, `tests/rank/test_damage.py::test_damage_to_a_sum_is_detected_or_harmless`
