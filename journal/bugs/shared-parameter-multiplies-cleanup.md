# A shared parameter multiplied what was removed from H

State: fixed

**Found by** independent testing of the core, by a model.

**How it showed.** 200 Trotter layers share a hopping angle, and one spin's integral is larger by 1.4e-12. The gradient was off by 2.7e-10, in silence.

**Cause.** H's budget shrank with the largest single factor on a parameter. A derivative multiplies the error by the sum of them all. Operators that repeat got no share at all, and angles that are not linear were judged one by one.

**Fix.** [One function](../error-budget.md) finds the multipliers, and every planner takes its unit from that. The check of steep angles adds up each parameter's slopes.

**Test.** `tests/api/test_multiplied_errors.py`: `test_an_operator_s_residue_shows`, and the rows `by_uses` and `by_steep_uses`.
