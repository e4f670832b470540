# `spectrum --detach` waits for slots before it queues its run

State: open

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** On a full cluster the command did not return, and closing it left no run. `greens-function` does the same.

**Cause.** `_new_run` in `api/response.py` has ranks measure the state's energy and the operators' means, which are part of the new run's settings.

**Fix.** None was tried yet. That measurement must become the run's first work.

**Test.** `tests/open/test_life.py::test_a_detached_spectrum_joins_the_queue_of_a_full_cluster` is expected to fail.
