# A save could take the ledger's room

State: fixed

**Found by** an independent attempt (by a model) to break the store, before any release had one.

**How it showed.** A save that just fitted into a folder store left the run waiting until a person made room.

**Cause.** Only a save that failed was given up.

**Fix.** A reserve file must fit beside each save, and the ledger takes its room when the disk is full.

**Test.** `tests/cluster/test_store.py::test_a_save_that_takes_the_ledgers_room_is_given_up`
