# Commands on a run that the nodes may not read waited 10 minutes, and `cluster clear` stopped nothing

State: fixed

**Found by** independent testing of the changes to the leader, by a model.

**How it showed.** `status`, `history`, `verify` and `stop` ended with "no leader answered" after `patience_s`. `clear` began with that run, and gave up on the others.

**Cause.** The leader took a denied permission for a ledger that was away, and told the client to ask again. A recent fix had made such commands wait `patience_s`.

**Fix.** While its own lease can be written, the leader answers a denied permission with that error, but for a client that follows a run. `clear` takes such a run out of the queue without writing to it.

**Test.** `tests/cluster/test_moved_runs.py::test_a_disk_that_is_full_or_partly_forbidden`
