# Tiny differences that rebuilding removes count against no budget

State: partly fixed

**Found by** independent testing of the manual's promises, by a model.

**How it showed.** By reading, and then with 80,000 rotations by 9e-16 after an excitation. All are dropped, which moves the state by 3.6e-11, over the stated 2.1e-11. Three times as many would pass 1e-10.

**Cause.** While a transpiled circuit is rebuilt, a difference of at most 5e-16 times the root of the number of gates multiplied is taken for the arithmetic's own rounding.

**Fix.** Where such a difference grows with an angle, it is listed in the plan's drift and checked at the real parameters. An error that is no number no longer passes the test of the budget.

Counting the constant ones was tried and undone. With products of exact gates left free, the count came to 2e-17 to 3e-17 a gate for transpiled UCCSD. But it came to 5e-16 a gate for [a Trotter circuit](ranks-transpiled-trotter-loses-sector.md), which lost its sector although its energy had been right to 3e-13. Most of the count is the rebuilding's own rounding. Telling the two apart needs wider arithmetic, which was not tried.

**Test.** `tests/compiler/test_awkward_circuits.py::test_an_error_that_is_no_number_is_not_rounded_away`. Expected to fail: `test_constant_differences_below_the_noise_of_doubles_count_against_the_budget` beside it, and `tests/compiler/gates/test_rounding.py::test_many_leaks_that_rebuilding_cannot_tell_from_its_own_rounding`.
