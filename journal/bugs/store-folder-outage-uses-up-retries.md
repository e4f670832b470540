# An outage of a folder store used up the run's retries

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** A mount was dead for 30 s. The run used nine of its 21 attempts, and went on 21 s late.

**Cause.** An error that named a file was taken for one run's fault, and every error of a folder names one.

**Fix.** In a store, no failure of the ledger is a retry. Elsewhere none is while the lease is overdue. Whether only one run is struck is found by reading another name's log.

**Test.** `test_a_failure_costs_no_more_than_it_must` in `tests/cluster/test_store_failures.py`, for `folder`, `loud` and `all`
