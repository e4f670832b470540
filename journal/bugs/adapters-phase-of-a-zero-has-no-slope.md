# The phase of an amplitude that leaves zero in second order has no slope

State: cannot be fixed here

**Found by** independent testing of the connectors, by a model.

**How it showed.** The inverse of `StatePrep` of a state with the amplitude x² exp(ix) had the gradient 0 at x = 0, for -1. Release 0.4.0 gave NaN there, and
the same wrong value beside another trained parameter.

**Cause.** On used wires or inverted, PennyLane's preparation is a unitary that applies each amplitude's phase, however small the amplitude is.

**Fix.** None. The amplitudes x² and x² exp(ix) have one value and one slope at 0, which is all that autodiff gives the device, and their results have different
slopes. A constant zero looks the same too, so a refusal would take away the right gradient of every state that has one.

**Test.** `test_the_phase_of_an_amplitude_that_leaves_zero_in_second_order_has_a_slope` in `tests/adapters/test_states_that_leave_zero.py` is an expected
failure.
