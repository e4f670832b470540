# A save that filled MinIO's disk stopped the training

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** A save of 128 MiB met a disk of 100 MB. No step came in 150 s, and both machines were set aside.

**Cause.** MinIO reports a disk that fills during an upload as an internal error, which passed for an outage. Saves were given up only for a full store.

**Fix.** Its words are sorted as a full disk, and the attempt's pieces are removed at once. Saves that keep failing for any other cause are given up too.

**Test.** `test_an_error_has_its_kind_also_as_a_cause` in `tests/storage/test_failures.py`, `test_a_save_is_given_up_without_progress_or_hope` there, and `test_a_failure_costs_no_more_than_it_must` in `tests/cluster/test_store_failures.py`, for `save`
