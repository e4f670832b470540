# One slope that was no number turned off the check of a trained matrix

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** A matrix depended on a square root at 0, and on a parameter that took it away from unitary. The derivative by the latter was 0 for 2.3, with no error.

**Cause.** The steepest slope was NaN, which exceeds no limit.

**Fix.** Slopes that are not finite are left out, so the others are checked.

**Test.** `tests/adapters/test_pennylane_unitarity.py::test_a_slope_that_is_no_number_does_not_hide_another`
