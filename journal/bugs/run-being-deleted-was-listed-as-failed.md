# `cluster status` listed a run as failed while it was being deleted

State: fixed

**Found by** reading the code, by a model. It was shown on the leader's own code in a forced order.

**How it showed.** From the deletion's commit until the nodes had removed the files, for up to `ledger_s`.

**Cause.** A deletion that has broken off is listed as failed, so that somebody repeats it. One in progress looks the same in the ledger.

**Fix.** The leader leaves out the runs that it is deleting.

**Test.** `tests/cluster/test_concurrent_requests.py::test_a_run_that_is_being_deleted_is_not_listed_as_failed`.
