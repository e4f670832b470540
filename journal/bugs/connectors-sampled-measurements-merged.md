# With shots, different measurements got one result

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** `expval(m)` and `expval(~m)` of a mid-circuit value were equal, as were the means of two projectors on 5 wires.

**Cause.** Sums were split by PennyLane's `split_to_single_terms`, which merges measurements of equal hash. Eigenbases were compared by hash
too.

**Fix.** The device splits a sum itself when it samples, by position. Eigenbases are compared by their matrices. A given seed may now give
other samples.

**Test.** `tests/adapters/test_pennylane_measurements.py::test_measurements_of_equal_hash`,
`tests/adapters/test_pennylane_measurements.py::test_sampled_matrices_that_print_alike`
