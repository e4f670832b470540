# A tolerance below rounding was missed in silence

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** `--tolerance 1e-13` was converged at a residual of 9e-12. The energy and that residual were right.

**Cause.** A search asks for no less than 1e-13 of H's weight, which rounding could keep it from reaching. Nothing said so.

**Fix.** The manual gives that floor, and `exact` says when a residual stays above the given tolerance. A refusal would lose right results.

**Test.** `tests/api/test_asked_states.py::test_a_tolerance_that_rounding_does_not_allow_is_said_to_be_missed`
