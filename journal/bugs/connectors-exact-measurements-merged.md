# With a cache or `max_diff=2`, different exact measurements got one result

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** The means of two matrices on 5 wires, or of a mid-circuit value and its negation, came out equal.

**Cause.** The device made a tape of each measurement, and PennyLane's cache goes by a hash that abridges matrices and ignores functions of
mid-circuit values.

**Fix.** Every tape that leaves preprocessing has a hash of its own, so PennyLane's `cache` never answers for the device. The cost is that
equal circuits are run again. Measurements are no longer split.

**Test.** `tests/adapters/test_pennylane_measurements.py::test_measurements_of_equal_hash`,
`tests/adapters/test_pennylane_measurements.py::test_a_cache_does_not_wrap_angles`
