# An old plan with a miscompiled constant term could pass the check for it

State: fixed

**Found by** a model, which ran planner 2 from the history on 500 random circuits with [a controlled constant term](compiler-controlled-identity-term.md).

**How it showed.** That planner crashed on 131, was right on 326 and wrong on 43. Release 0.3.0 refused 41 of the 43 stored plans. It would have run the other two, with amplitudes off by 0.4 and 0.5.

**Cause.** The check compared the plan's angles with those of a correct lowering. In both cases the wrong gate had been fused into a constant matrix, which has no angle.

**Fix.** Every plan of planner 1 or 2 is refused if its circuit has such a term. The right ones among them now need one `resume --replan` too.
Comparing matrices as well would have proved nothing either, and would have tied today's lowering to theirs.

**Test.** `tests/compiler/test_awkward_circuits.py::test_no_old_plan_of_such_a_term_is_trusted_whatever_its_angles`
