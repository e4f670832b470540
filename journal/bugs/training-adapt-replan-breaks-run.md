# An ADAPT-VQE run failed at its next round after `--replan`

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** A healthy state was called damaged 21 times, or tapering raised an internal error.

**Cause.** A replan chose the storage for the whole grown circuit. The next round lowered the start alone, which can give operations that leave that storage.

**Fix.** The plan records how much of the circuit was lowered as one, and later rounds lower the same part. A run that an earlier release replanned is checked each round, and asks for `--replan` if it does not fit.

**Test.** `tests/api/test_awkward_training.py::test_a_circuit_goes_on_growing_after_a_replan`
