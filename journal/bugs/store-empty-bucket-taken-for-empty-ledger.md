# A running leader took an emptied bucket for an empty ledger

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** MinIO restarted without its disk. A connected program's `train` began again at step 1, and its confirmed steps were gone once the disk was back.

**Cause.** MinIO accepts `If-Match` on a missing key, so the lease and the high-water mark were made again with their old numbers. An absent log did not make the leader read the label.

**Fix.** It reads the label when a name or run is absent, and before each high-water mark. If it is missing there, the leader ends. Waiting would not do: the entries that went into the empty bucket would be reported once the label was back.

**Test.** `test_a_leader_ends_when_its_bucket_has_lost_the_label` in `tests/cluster/test_store_identity.py`, and `test_an_emptied_bucket_has_no_absent_runs_and_confirms_no_writes` in `tests/storage/test_store_tallies.py`
