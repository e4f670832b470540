# A job that cannot fit holds the queue while nodes come and go

State: open

**Found by** independent testing of the kinds of job, by a model.

**How it showed.** With a node replaced every few seconds, a job that asked for too many ranks was not refused, and a small run behind it waited on an idle cluster.

**Cause.** `Sizer._is_final` lets a refusal stand only once the machines have not changed for `refuse_s`. Until then the claim is being sized, and no later run passes it.

**Fix.** None was tried yet. After its first refusal, the claim should let others pass while it waits for a final one.

**Test.** `tests/open/test_limits.py::test_a_job_that_cannot_fit_lets_others_pass_while_a_node_keeps_restarting` is expected to fail. It runs on the virtual clock.
