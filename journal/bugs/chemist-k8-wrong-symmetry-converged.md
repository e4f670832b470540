# Above 100,000 determinants, a state of the wrong symmetry was called converged

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** Stretched CN in (9, 11) gave ²Π, 6 mHa above ²Σ⁺, as converged and with a matching exact energy.

**Cause.** The reference's symmetry was kept although another was estimated lower, and the yardstick inherited that choice.

**Fix.** Full CI decides up to a million determinants if another symmetry is estimated lowest, which delays the start by those solutions.
The yardstick is for the user's target. Without one, a symmetry that the selected CI could not rule out is a doubt. A state that the
selected CI misses altogether can still be missed beyond a million determinants.
`FciSolver` now also compares with full CI of the whole target up to that size, and `solve` checks an exact energy that an earlier release stored.
For this CN, deciding takes 9 CPU-seconds, and the yardstick 7.5 instead of 3.8. `FciSolver` on water (8, 8) takes 1.92 s instead of 1.80.

**Test.** `tests/chemistry/test_wanted_state.py::test_a_symmetry_that_the_search_chose_wrongly_is_not_converged`,
`tests/chemistry/test_wanted_state.py::test_full_ci_decides_where_another_symmetry_is_estimated_lower`
