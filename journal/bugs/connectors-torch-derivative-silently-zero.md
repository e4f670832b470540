# Under PyTorch, two kinds of first derivative were zero

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** By an evolution's coefficient inside a template such as `Select`, and in forward mode.

**Cause.** Neither number was seen to be traced, and `float()` took it out of the trace.

**Fix.** The search for traced numbers enters every operator that another holds. A tape with traced numbers that PennyLane's interface does
not cover is refused. So is forward mode, which PennyLane cannot pass to a device.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_coefficient_inside_a_template`,
`tests/adapters/test_pennylane_derivatives.py::test_a_coefficient_that_pennylane_overlooks_in_a_later_circuit_is_refused`,
`tests/adapters/test_pennylane_derivatives.py::test_torchs_forward_mode_is_refused`
