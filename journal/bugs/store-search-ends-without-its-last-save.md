# A search whose last save failed ended without it, in silence

State: fixed

**Found by** the table of store failures, a test that a model wrote with the other fixes of the store.

**How it showed.** `exact --steps 5` lost a mount for a moment during its last save. It ended as `done` with the vectors of step 3, so a later `resume` would have repeated the steps since. No number was wrong.

**Cause.** A search commits a step and then saves. New ranks made up for a failed save only if the search had converged.

**Fix.** The job remembers that a save is owed. A new leader does not, and `resume` then repeats those steps as before.

**Test.** `test_a_failure_costs_no_more_than_it_must` in `tests/cluster/test_store_failures.py`, for `folder`, `resume` and `machine`
