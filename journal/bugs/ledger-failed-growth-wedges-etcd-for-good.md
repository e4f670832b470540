# Growing etcd stopped it for good if the first newcomer failed to start

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** One member was to become three, and its peer port was closed for 6 s. No quorum ever formed, and
`sole-survivor` did not help.

**Cause.** The second newcomer's addition was in the log, uncommitted. The supervisor counted it and etcd did not, so etcd
refused the list with which a member was revived.

**Fix.** Only committed changes count, removals among them, and a recorded seat is corrected by them. A member that runs
without a quorum also records the list that etcd gives on its peer port. That mends a seat which is stale for any other
reason, such as a crash between a removal and an addition.

**Test.** `tests/storage/etcd/test_identity.py::test_a_newcomer_that_cannot_join_delays_the_others_only_for_a_while`,
`tests/storage/etcd/test_identity.py::test_a_survivor_whose_log_has_removed_a_member_goes_on` and
`tests/storage/etcd/test_generations.py::test_a_power_cut_during_a_growth_heals`. The last follows a suspicion, and passed before
the fix too.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
