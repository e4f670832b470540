# `cluster import` started a run that it had left alone

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A run that was at rest after a refused `resume` trained again.

**Cause.** The old queue was applied to the present state.

**Fix.** It counts only for runs that the import has changed.

**Test.** `tests/storage/etcd/test_importing.py::test_an_old_queue_starts_no_run_that_has_come_to_rest_since`.
