# Under PyTorch, a trained `BlockEncode` or mid-circuit value had no gradient

State: fixed

**Found by** comparing the PennyLane device with `default.qubit`, by a model.

**How it showed.** The derivative was 0, as on `default.qubit`.

**Cause.** PennyLane copies these numbers out of the trace.

**Fix.** Both are refused.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_numbers_that_pennylane_detaches_under_torch_are_refused`
