# Qiskit's primitives read their inputs after `run` had returned

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** In a sweep that changed one coefficient in place, 11 of 12 jobs gave another job's energy.

**Cause.** The job's thread read the caller's own operator, circuit and values.

**Fix.** `Estimator`, `Sampler` and `EstimatorGradient` copy all three within `run`. The test holds the job back until they have changed.

**Test.** `tests/adapters/test_changed_inputs.py::test_a_job_that_starts_after_its_inputs_changed`
