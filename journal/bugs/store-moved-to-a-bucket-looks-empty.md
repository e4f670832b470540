# A folder store that was copied to a bucket passed for an empty one

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** `cluster status` said "healthy", with no runs, and the unfinished run never went on.

**Cause.** Both kinds have the same label, but keep their logs under other names.

**Fix.** Nodes and clients refuse a place whose lease lies only under the other kind's names, and point to `cluster import`. A copy that 0.5.0 has already led has both leases, and may have new runs, so it is served as before.

**Test.** `test_a_store_that_is_copied_to_the_other_kind_is_refused` in `tests/cluster/test_store_identity.py`
