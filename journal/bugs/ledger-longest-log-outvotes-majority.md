# One flipped bit on the member that was ahead outvoted two sound members

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A damaged key cost a run 64 steps. A damaged entry number left a run that took no step and could not be deleted.

**Cause.** Only the newest copies voted on whether a key exists, and a counter could stay at odds with its entries.

**Fix.** An intact key of any copy is kept unless its run was deleted. An entry beyond its counter counts only if it is intact and the log was trimmed for it.
Our first fix asked only for the checksum, which does not cover the log. A second independent test, by a model, then moved an entry from `run01` to `run00` with one bit.
A log compares its counter with what it read, so it can always be followed. We did not end a log at its counter: one that flips downwards would hide confirmed steps.

**Test.** `tests/storage/etcd/test_importing.py::test_no_damaged_key_of_the_member_that_is_ahead_outvotes_two_sound_ones`, `tests/storage/etcd/test_counters.py`.
