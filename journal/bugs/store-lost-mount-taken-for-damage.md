# One node without the store's mount made intact amplitudes count as lost

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** An idle node lost its mount. `verify` called an intact shard missing, and the same `exact` computed all 63 steps again.

**Cause.** The agents' check read no label, and one machine's word was believed.

**Fix.** A file is missing only if the label is there before and after. A machine without it is done without.

**Test.** `test_a_failure_costs_no_more_than_it_must` in `tests/cluster/test_store_failures.py`, for `folder`, `silent` and `machine`
