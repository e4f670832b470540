# A machine that was mended and lifted was left out of the next run, and quarantined

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** A new run had no failure, yet started without the machine and set it aside some steps later.

**Cause.** `cluster lift` did not reach the search for a faulty machine, which passed to the next job however late.

**Fix.** A lift drops the failures that the machine could explain. A search that no job has gone on with ends after an hour.

**Test.** `tests/cluster/test_fault_search.py::test_an_old_search_does_not_leave_a_mended_machine_out_of_the_next_job`
