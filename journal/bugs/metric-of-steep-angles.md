# The metric of two steep angles lost a residue that it multiplies

State: fixed

**Found by** independent testing of the error budget, by a model.

**How it showed.** After a turn by 9e-14, the metric's element for the angles `atan(100 a)` and `atan(100 b)` was 0 instead of -2.25e-10. With `100 a` and `100 b` it was right.

**Cause.** An element multiplies the state's error by two slopes. Linear ones were squared when planning, but the drift's check counts the others once.

**Fix.** For the metric and the natural gradient, nothing is removed from a circuit that has an angle which is not linear. Such a circuit loses a sector that only the removal gave.

**Test.** `tests/api/test_multiplied_errors.py::test_the_metric_multiplies_a_residue_by_two_slopes`
