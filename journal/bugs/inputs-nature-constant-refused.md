# Qiskit Nature's constant term, and PennyLane's tensors, were refused

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** Nature prints a constant as a bare number, and PennyLane's `repr` has `tensor(x, requires_grad=True)`.

**Cause.** The reader followed an imitation of those forms.

**Fix.** Both are read. A bare number counts only under Nature's title, and as the last term only with a line break after it.

**Test.** `tests/formats/test_whole_operators.py::test_nature_s_constant_and_pennylane_s_tensors_are_read`
