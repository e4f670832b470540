# `convert` took the other branch of `isinstance(x, float)`

State: fixed

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** Gates were missing, with no error. An earlier fix had caused it.

**Cause.** The check gave a float as an array of no dimension, which is no more a float than a traced number is.

**Fix.** It gives a float again.

**Test.** `tests/adapters/test_converted_qnodes.py::test_a_branch_on_the_type_of_a_float_is_refused`
