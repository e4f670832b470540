# `sweep` called converged what `solve` did not

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** N2 at 2 Å, 6 mHa above full CI, was converged in the table and in JSON.

**Cause.** The row had the optimizer's flag.

**Fix.** It has `converged` and `doubt` of the `Solution`.

**Test.** `tests/cli/test_sweep.py::test_a_point_has_converged_only_as_solve_would_say`
