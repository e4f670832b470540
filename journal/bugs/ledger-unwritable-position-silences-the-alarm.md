# A position that could not be written turned the alarm off

State: partly fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Only `cluster/position/log` took no writes. Steps were confirmed, nothing was logged, and a later restore raised no alarm.

**Cause.** A failed write of the position was passed over, so that a ledger which takes no writes stays readable.

**Fix.** If the lease goes on meanwhile, the ledger does take writes. The leader then gives the cause, and reports nothing until the position can be written. Steps of that first heartbeat are not guarded.
A full disk is passed over as before, since a position needs less room than a step, and `delete` must still answer.
A later test made the lease unwritable too. A lone coordinator then goes on leading, and reports steps with no position. The runs' own logs would be better evidence than the lease. That was not tried.

**Test.** `tests/storage/test_counted_positions.py::test_nothing_is_reported_while_only_the_position_takes_no_writes`. The case in which the lease stands still too is expected to fail.

Independent testing of the fix showed that its complaint does not reach clients: `status` and `stop` print nothing for 150 s, and `cluster status` says healthy. No test shows that yet.
