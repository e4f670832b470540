# `convert` trained PyTorch's fixed tensors, and failed on its trained ones

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** Data with `requires_grad=False` became a parameter, so the run reached an energy that the QNode cannot.

**Cause.** `requires_grad` was heeded only on PennyLane's own tensors.

**Fix.** It is heeded on any, and a trained tensor is detached before it is read.

**Test.** `tests/adapters/test_converted_qnodes.py::test_torchs_tensors_say_whether_they_are_trained`
