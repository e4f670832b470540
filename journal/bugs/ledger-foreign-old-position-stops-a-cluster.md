# A worker that had served another cluster under 0.3.0 would stop a sound one

State: fixed

**Found by** a model, which read the upgrade steps. No release had this bug.

**How it showed.** The worker's `ledger.position` would raise the alarm, and end the leader's term. Removing the file afterwards would not help, since coordinators remember what they were shown.

**Cause.** A record of 0.3.0 does not name its cluster.

**Fix.** The lock file in the same folder does. A node removes such a record when that shows another secret.

**Test.** `tests/cluster/test_node_folder.py::test_a_released_high_water_mark_is_dropped_only_in_a_folder_that_served_another_cluster`.
