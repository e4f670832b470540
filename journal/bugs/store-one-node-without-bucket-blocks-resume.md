# One idle node that could not reach the bucket blocked `resume` for ever

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** A third node's requests failed. A training on the other two made no step in 150 s.

**Cause.** The check of its files was dealt to the same machines each time, and any failure ended it.

**Fix.** The check does without a machine that fails. If all fail, a run whose steps load no files goes on.

**Test.** `test_a_failure_costs_no_more_than_it_must` in `tests/cluster/test_store_failures.py`, for `bucket`, `verify` and `machine`
