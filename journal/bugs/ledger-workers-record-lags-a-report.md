# A worker's record could lag behind a reported step

State: fixed

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** A test of 0.3.0 had been changed to wait for the record before it cut the power.

**Cause.** Workers were told the position only at heartbeats.

**Fix.** A report waits up to `heartbeat_s` for most workers to sync it, as in 0.3.0. The next step does not wait. The old test is back.

**Test.** `tests/cluster/test_rollback.py::test_a_worker_knows_of_the_very_last_step_that_was_reported`, `test_a_worker_has_recorded_each_step_that_is_reported_though_no_heartbeat_comes`.
