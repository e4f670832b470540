# `convert` failed on `qml.allocate`

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** A QNode with an allocated wire ended in an error about wires.

**Cause.** Dynamic wires were never resolved.

**Fix.** They are resolved as on the device.

**Test.** `tests/adapters/test_converted_qnodes.py::test_an_allocated_wire`
