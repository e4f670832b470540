# Determinants were refused for an ansatz whose first rotation is fixed

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** A partly frozen Givens ansatz was said to have a start of other determinants. No release had this bug.

**Cause.** Any CX before a fixed controlled RY was taken for a start.

**Fix.** Only the gates that a start really has count: a rotation by an angle other than 0, in a frame of CX gates from its own qubit. We
first also required that qubit to be the lowest. That let determinants be applied on top of PennyLane's `StatePrep`, whose wires are
reversed, and was undone.

A Givens rotation by a fixed angle other than 0 has the gates of a start, so it must be refused. The message used to assert that there was a start.
It now names the rotation and both ways out: leave out the X gates, or make the angle an input.

**Test.** `tests/api/test_two_starts.py::test_a_fixed_rotation_that_no_start_has_stays`,
`tests/api/test_two_starts.py::test_a_start_on_wires_in_any_order_is_refused`, `tests/api/test_two_starts.py::test_a_frozen_givens_rotation_is_named_and_stays_without_the_x_gates`
