# Two etcd members started without the third, though one had been rolled back

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A member and the only worker stopped at step 10, and a second member was later rolled back to that
moment. The two started without the third, and 20 of 30 confirmed steps were gone.

**Cause.** A worker was allowed to vouch for the survivors' logs, though it had been cut off itself. The survivors hold
the same bytes as after a power cut, so no rule on them can tell.

**Fix.** No quorum starts until every member has shown its log, or an operator creates `sole-survivor`. Vouching is
deleted. A set of witnesses in the ledger would also have closed the case, but is more code and stops on other
partitions. The cost: after a power cut that destroys a coordinator, or when a second node restarts while one is dead,
the cluster waits for one action, which is an empty replacement or `sole-survivor`. It also waits if the longest log is
on a member that cannot start. If the operator's word would discard steps that a living node knows of, the message says
so before, and the log and the status after.

**Test.** `tests/cluster/test_rollback.py::test_a_worker_that_was_cut_off_when_the_snapshot_was_taken_cannot_vouch`,
`tests/cluster/test_rollback.py::test_after_a_power_cut_that_destroys_a_coordinator_one_action_is_enough`,
`tests/cluster/test_rollback.py::test_an_operators_word_that_discards_what_a_node_knows_says_so`. The second replaces a
test that demanded a start without any action. In `test_standing.py`, the test of a rolled-back disk now pauses the
member to copy it, where it restarted it while another was dead. `test_rejoin.py` was rewritten for the new rule.
