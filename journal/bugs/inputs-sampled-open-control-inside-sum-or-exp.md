# With shots, an open control inside `exp` or an overlapping sum is measured as closed

State: open

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** 1.562 for 1.290.

**Cause.** For those the device still takes PennyLane's eigenvalues, which ignore control values.

**Fix.** None was tried yet.

**Test.** `tests/adapters/test_pennylane_parity.py::test_samples_of_an_open_control_inside_an_exponential`, an expected failure.
