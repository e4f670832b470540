# `convert` keeps an angle that a device's rewriting drops

State: open

**Found by** independent testing of the connectors, by a model.

**How it showed.** With `merge_rotations` on the device, two fixed rotations that add up to 7e-9 give a QNode's mean of 0, and the converted circuit's of -7e-9.
The latter is the exact value of the gates as written.

**Cause.** PennyLane's rewritings drop angles below 1e-8 by default. `convert` leaves out a device's rewritings unless they have a tolerance of their own.

**Fix.** None. [Applying them](adapters-transform-of-the-device-missed.md) was tried and undone: PennyLane cannot trace a merger of a fixed angle with a trained
one, so ordinary QNodes were refused. Giving `atol` makes the rewriting count.

**Test.** `test_an_angle_that_a_rewriting_drops_by_default_is_dropped` in `tests/adapters/test_converted_qnodes.py` is an expected failure.
