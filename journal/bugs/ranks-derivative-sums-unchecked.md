# Damage to the sums of the derivatives is missed while they are added up

State: open

**Found by** independent testing of the ranks, by a model.

**How it showed.** By reading, while the other inputs of a step were sealed. A changed word in an angle's sum gives a wrong gradient and no retry. The same holds for the energy's sum when no gradient follows.

**Cause.** Kernels add to these sums throughout a sweep, so no hash can cover them, and no invariant of the state depends on them. They are 64 bytes an angle.

**Fix.** None yet. The kernels could add each term to two sums, which the rank would compare.

**Test.** `tests/rank/test_damage.py::test_damage_to_the_sum_of_a_derivative_is_detected`, which is expected to fail.
