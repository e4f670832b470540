# A position that could not be written turned the alarm off

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Only `cluster/position/log` took no writes. Steps were confirmed, nothing was logged, and a later restore raised no alarm.

**Cause.** A failed write of the position was passed over, so that a ledger which takes no writes stays readable.

**Fix.** If the lease goes on meanwhile, the ledger does take writes. The leader then gives the cause, and reports nothing until the position can be written. Steps of that first heartbeat are not guarded.
A full disk is passed over as before, since a position needs less room than a step, and `delete` must still answer.
A later test made the lease unwritable too. A lone coordinator then went on leading, and reported steps with no position. In a folder, a run's log that goes on now counts as the lease does.

Independent testing of the first fix showed that its complaint did not reach clients: `status` and `stop` printed nothing for 150 s, and `cluster status` said healthy. Each try waited 30 s, so no client heard the complaint twice in a row.
It is now in every keep-alive and in `cluster status`. Once it has lasted for that wait, a call is turned away at once, so that the client's own limit holds.

**Test.** `tests/storage/test_counted_marks.py::test_nothing_is_reported_while_only_the_high_water_mark_takes_no_writes` and `test_no_step_is_reported_while_the_high_water_mark_and_the_lease_stand_still`.
`tests/cluster/test_rollback.py::test_clients_are_told_that_the_high_water_mark_takes_no_writes`.
