# PyTorch's second derivative of a variance that no trained gate reaches failed

State: fixed

**Found by** comparing random circuits with `default.qubit`, by a model.

**How it showed.** Two of about 4,000 random circuits ended in a `RuntimeError`.

**Cause.** PennyLane gives slopes that it knows to be 0 as NumPy arrays, which cannot be combined with a traced tensor.

**Fix.** They are converted first.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_second_derivatives_under_torch_of_a_variance_that_no_gate_reaches`
