# One queued job of an adapter blocked every other in its process

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** A Qiskit job of low priority waited behind a training. Every further Qiskit or PennyLane call then hung without a message, also one on another cluster, or with a higher priority.

**Cause.** The lock of the shared connections was held for the whole request. Qiskit's jobs also shared at most 32 threads, so as many waiting ones would have done the same.

**Fix.** The lock covers only the look-up, and every job gets a thread. No test has over 32 waiting jobs.

**Test.** `tests/adapters/test_direct_calls.py::test_a_job_that_waits_holds_up_no_other`
