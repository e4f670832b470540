# Above 100,000 determinants, a state of the wrong symmetry was called converged

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** Stretched CN in (9, 11) gave ²Π, 6 mHa above ²Σ⁺, as converged and with a matching exact energy.

**Cause.** The reference's symmetry was kept although another was estimated lower, and the yardstick inherited that choice.

**Fix.** Full CI decides up to a million determinants if another symmetry is estimated lowest, which delays the start by those solutions.
The yardstick is for the user's target. Without one, every other state of any allowed symmetry is a doubt unless it lies higher by a wide
margin: its second-order part and half of its symmetry's correlation energy. That is judged at the end, so it holds for older runs too, and
costs a second survey (0.8 to 4.5 s at 28 to 38 qubits). Water, N2, CO, O2 and ethylene clear it, and C2 and OH do not. In 44 diatomics with a
survey cut to 64 determinants, the search chose wrongly 7 times, and both this margin and the narrower one before it doubted all 7. No
rigorous lower bound is affordable, so a state of which the selected CI shows no trace can still be missed beyond a million determinants.
`FciSolver` now also compares with full CI of the whole target up to that size, and `solve` checks an exact energy that an earlier release stored.
For this CN, deciding takes 9 CPU-seconds, and the yardstick 7.5 instead of 3.8. `FciSolver` on water (8, 8) takes 1.92 s instead of 1.80.

**Test.** `tests/chemistry/test_wanted_state.py::test_a_symmetry_that_the_search_chose_wrongly_is_not_converged`,
`tests/chemistry/test_wanted_state.py::test_full_ci_decides_where_another_symmetry_is_estimated_lower`,
`tests/chemistry/test_unproved_states.py::test_without_full_ci_only_a_state_well_below_all_others_has_converged`
