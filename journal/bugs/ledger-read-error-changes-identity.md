# One read error gave a ledger folder a new identity

State: partly fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** For one start, the disk gave EIO for both copies of the newest entry in `cluster/position`. An upgraded ledger then raised a false alarm. A new one served on, and raised none when a backup from before the error was restored.

**Cause.** An unreadable log was taken for a lost one, and got a first record with a new identity.

**Fix.** The coordinator waits, and names the file and the remedy, as it does for a run. The cluster's other logs were read for the same mistake: an unreadable `cluster/owner` only leaves shard files behind, and an unreadable `cluster/alarm` silences nobody while it lasts.
A log that is really lost still gives a new identity, since it looks like a ledger of 0.4.0. An earlier backup then raises no alarm. The identity would need a second home, such as the lease. That was not tried.

**Test.** `tests/storage/test_counted_positions.py::test_a_read_error_is_waited_for_and_the_ledger_keeps_its_identity`. The case of a lost log is expected to fail.
