# Elements between a state of `exact` and a circuit left out the circuit's global phase

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** `overlap` with `h; s; cx` gave 0.597-0.323j for 0.194-0.650j. Every element of `transition` was turned alike.

**Cause.** Both states share one plan, which has the circuit. A rank took that circuit's phase also when it loaded the stored vector, so the two phases cancelled.

**Fix.** A loaded vector has the phase that is stored with it.

**Test.** `tests/api/test_pairings.py::test_any_two_kinds_of_state_have_their_elements_with_phases`
