# With shots, the mean of a sum lost the axis of a batch of one

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** Two means of one QNode had the shapes `()` and `(1,)`.

**Cause.** `split_to_single_terms` squeezes each term's result.

**Fix.** Sums are split after the batch is, so every result keeps the axis.

**Test.** `tests/adapters/test_pennylane_measurements.py::test_sampled_sums_keep_the_axis_of_a_batch`
