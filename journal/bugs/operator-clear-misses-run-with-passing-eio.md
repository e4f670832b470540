# `cluster clear` left out a queued run whose disk reported errors

State: fixed

**Found by** independent testing of the operator's tools, by a model. No release had it.

**How it showed.** `clear` exited 0, and `cluster status` showed an empty queue. When the error passed, the run trained on.

**Cause.** Such a run keeps its place in the stored queue but has no job, and both commands listed only jobs.

**Fix.** `cluster status` shows it as queued, and `clear` takes it out of the queue.

**Test.** `tests/cluster/test_concurrent_requests.py::test_the_runs_to_clear_include_unreadable_ones_and_come_from_the_leader`
