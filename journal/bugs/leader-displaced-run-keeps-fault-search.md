# A displaced run kept the search for a faulty machine, so the next run failed

State: fixed

**Found by** independent testing of the leader, by a model.

**How it showed.** The run that displaced it failed 21 times on the one faulty machine of four.

**Cause.** A search passed to another job only when its owner ended.

**Fix.** A job takes it over at its third unexplained failure since the owner's last attempt.

**Test.** `tests/cluster/test_fault_search.py::test_a_job_that_keeps_failing_takes_the_search_from_one_that_waits`
