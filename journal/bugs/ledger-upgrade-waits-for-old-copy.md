# After an upgrade, three sound etcd members waited for an operator

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Under an earlier release one member had caught up from a copy of the database, and later another was away for over 1,000 writes.
After the upgrade the first abstained until it was compared with the second, which refused to start until the first had been compared.
A copy that an operator had chosen with `sole-survivor` led to the same wait after the next restart.

**Cause.** [Our fix](etcd-returning-member-copies-damage.md) let a member give up its database only for two that are trusted. Trust was kept in memory, and earlier releases left no record of it.

**Fix.** A label records that the ledger has gone on with a copy: by an operator's word, after its source was found sound, or under an earlier release.
Such a copy counts as a source. It does not get a vote by that. Since it may still repeat damage, the returning member first copies its own files aside.

**Test.** `tests/storage/etcd/test_voting.py::test_a_copy_that_the_ledger_went_on_with_is_a_source_for_the_third`.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
