# Amplitudes that were damaged on MinIO's disk could not be repaired

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** `verify --repair` failed, `analyze` hung, and both machines were set aside.

**Cause.** A failed request was never taken for damage, however long it lasted.

**Fix.** One file that fails for `silence_s`, on a second machine too, while another is read, is damaged. An import passes over it.

**Test.** `test_a_failure_costs_no_more_than_it_must` in `tests/cluster/test_store_failures.py`, for `bucket`, `file` and `lasting`
