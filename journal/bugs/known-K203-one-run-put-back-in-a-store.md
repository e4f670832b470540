# One run that went back inside a store was not noticed (K203)

State: fixed

**Found by** the project's own review, and shown again by independent testing of the store, by a model.

**How it showed.** A run's folder was put back from step 20 to step 5, and was served. A run whose objects were removed began again at step 1.

**Cause.** A store had no tallies, and witnesses know only the mark of the whole ledger.

**Fix.** A folder store has a ledger folder's tallies. A bucket's are [written before each report](../store-identity.md). A run of 0.5.0 gets them once a leader of this release has read it.

**Test.** `test_a_log_that_goes_back_alone_is_refused_until_that_is_accepted` in `tests/storage/test_store_tallies.py`
