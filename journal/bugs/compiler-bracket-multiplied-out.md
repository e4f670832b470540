# A small angle written as w (f - f0) lost digits

State: fixed

**Found by** independent testing of the compiler, by a model.

**How it showed.** With f near 1.3e10, an angle of about 2 gave an energy that was off by 6e-8.

**Cause.** Lowering evaluated the angle's linear form, whose large terms are rounded before they cancel. Rebuilding made a rotation of each term.

**Fix.** The rounding of such terms is listed in the plan's drift, and checked at the parameters of each request. If it would exceed the budget, the circuit is lowered strictly, which evaluates the sum as written. Always keeping brackets whole was rejected: a transpiler merges angles into sums, and rebuilding must open those to find the sector. A global phase is always evaluated as written, since a transpiler's own took a tenth of the budget at 900 gates.

**Test.** `tests/compiler/test_awkward_circuits.py::test_a_small_angle_between_large_numbers_keeps_its_digits`
