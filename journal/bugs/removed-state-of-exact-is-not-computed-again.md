# A reader of a removed state of `exact` got an error

State: fixed

**Found by** a model, which weighed what [a clone](ledger-clone-removes-originals-shards.md) can destroy.

**How it showed.** With a shard folder, or in a run's directory, `analyze` failed on a missing or damaged file and advised `verify --repair`. On nodes' own disks the same read repaired the run by itself.

**Cause.** The two kinds of storage had a path each.

**Fix.** They share one, which computes the states again with the same bits.

**Test.** `tests/cluster/test_unread_states.py::test_removed_states_are_computed_again_for_their_reader`
