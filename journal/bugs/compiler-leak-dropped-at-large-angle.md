# A circuit that nearly conserves was made to conserve, with an error that grew without limit

State: fixed

**Found by** independent testing of the compiler, by a model.

**How it showed.** `rxx(t); ryy(0.9999999999998 t)` at t = 5000 gave 0 for an amplitude of 5e-10.

**Cause.** What was removed from a generator was charged for one radian, and never compared with the real angle.

**Fix.** The plan lists each such error with its angle, also those below the arithmetic's noise. The client evaluates them at each request and at the start of a run, and lowers strictly if the budget would be exceeded. Ranks check every point too: a run whose angles outgrow its plan ends and names `resume --replan`. Plans of earlier releases have no such list. Differences of constant angles below the noise of doubles are still not counted, since they cannot be told from the rounding of the test itself.

**Test.** `tests/compiler/test_awkward_circuits.py::test_a_tiny_leak_is_kept_where_a_large_angle_makes_it_matter`, `::test_a_plan_refuses_angles_at_which_its_removed_rounding_would_show`
