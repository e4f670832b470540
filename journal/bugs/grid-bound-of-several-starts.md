# The stated bound of several starts could pass the grid's budget

State: fixed

**Found by** an independent reading of the proof, by a model. No release has a grid.

**How it showed.** Two starts of different variances got a `rounding_bound` above the promised 2.5e-11. Each start's own was below it, so no value was wrong.

**Cause.** A derivative's bound has two parts, and each start splits the budget between them in its own way. The largest of either part was taken.

**Fix.** The result is a mean, so both parts are averaged.

**Test.** `tests/rank/test_grid_bound.py::test_the_bound_of_several_starts_stays_within_the_budget`
