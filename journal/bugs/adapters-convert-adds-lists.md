# `convert` added lists of angles where the QNode joins them

State: fixed

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** With `first + second`, the circuit had half the gates, and gave 9.070 for 8.925.

**Cause.** A list became an array both in the trace and at the points of the check, which so compared the changed program with itself.

**Fix.** The QNode is also built with its lists as lists, at the start and at the points of the check, and refused if that differs. A first version looked only at the start, where zeros hid it. If it fails on lists, arrays are the only reading, and it converts as before. Tracing such lists entry by entry was not tried.

**Test.** `tests/adapters/test_converted_qnodes.py::test_a_list_that_means_something_else_as_an_array_is_refused`
