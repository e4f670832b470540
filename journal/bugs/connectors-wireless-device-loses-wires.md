# A device without `wires` dropped and reordered wires

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** After `BasisState([1, 0, 0, 0])`, `probs()` had 4 entries for 16. With labelled wires the shape was right and the order
wrong.

**Cause.** "All wires" were read from the tape after qshard had decomposed it, and a basis state becomes gates on its ones only.

**Fix.** Measurements that name no wire get theirs before any gate is decomposed, from the operations as `default.qubit` would leave them. A
first version filled them in after deferring mid-circuit measurements, but PennyLane refuses to defer without them.

**Test.** `tests/adapters/test_pennylane_measurements.py::test_all_wires_of_a_device_that_names_none`,
`tests/adapters/test_pennylane_measurements.py::test_samples_of_all_wires_beside_a_reused_one`
