# A batch of one crashed in a rotation with two controls

State: fixed

**Found by** independent testing of the adapters, by a model.

**How it showed.** `probs` after `qml.ctrl(qml.RY(x, 2), [0, 1])` raised `IndexError` if `x` had the shape (1,).

**Cause.** The first stage of PennyLane's shift rule asks each gate for `has_decomposition`, which takes a stack of one matrix for the matrix. The device split a batch before that stage only if it was trained.

**Fix.** A batch of one is always split first. Longer ones still pass that stage as one tape.

**Test.** `tests/adapters/test_pennylane_batches.py::test_a_batch_of_one_passes_several_controls`
