# Tiny differences that rebuilding removes count against no budget

State: partly fixed

**Found by** independent testing of the manual's promises, by a model.

**How it showed.** By reading. No wrong result has been shown: it would take over 40,000 such removals, all of one sign, to reach the budget.

**Cause.** While a transpiled circuit is rebuilt, a difference of at most 5e-16 times the root of the number of gates multiplied is taken for the arithmetic's own rounding.

**Fix.** Where such a difference grows with an angle, it is now listed in the plan's drift and checked at the real parameters. Constant ones are still not counted. Most of them are errors of the rebuilding and not of the circuit, so counting them would spend the budget on nothing and could cost large transpiled circuits their sector. Telling the two apart needs wider arithmetic, which was not tried.

**Test.** `tests/compiler/test_awkward_circuits.py::test_constant_differences_below_the_noise_of_doubles_count_against_the_budget`, which is expected to fail.
