# `convert` refused `theta /= 2` in a loop

State: fixed

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** It was called a branch on a value. Hashing a float failed too.

**Cause.** [As for a branch on its type](adapters-convert-takes-branch-on-type-of-float.md). An array changes in place, and with it the angle of every earlier gate.

**Fix.** The same.

**Test.** `tests/adapters/test_converted_qnodes.py::test_a_float_that_is_updated_in_place`
