# A run of 0.5.0 with angles that are not linear could not go on

State: fixed

**Found by** independent testing of the error budget, by a model. No release had it.

**How it showed.** 0.5.0 had trained 144 angles `s * t` between quarter turns of 14 digits. `resume` asked for `--replan`.

**Cause.** Format 7 stores in `steepest` a limit for each slope. The new check held the sum of a parameter's slopes to it.

**Fix.** A plan without `sway` is checked as its release did, and the run has that release's bits.

**Test.** `tests/api/test_curved_training.py::test_a_plan_of_format_7_limits_each_slope_and_not_their_sum`
