# An outage of the bucket for seconds set a sound machine aside

State: fixed

**Found by** an independent record of clients under faults, by a model.

**How it showed.** MinIO was down for 4 s while the nodes checked a run's files. One was set aside for 120 s.

**Cause.** Each repeat of the check struck the first node to report, until the lease was overdue.

**Fix.** No failure of a shared place is a strike. A machine is set aside only if it lacks the place for `silence_s` while another reaches it.

**Test.** `test_a_failure_costs_no_more_than_it_must` in `tests/cluster/test_store_failures.py`, for `all`
