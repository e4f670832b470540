# A waiting member with a damaged log filled its disk with copies

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** It made nine copies of its files in 90 s while the cluster waited for an operator.

**Cause.** The files were copied before each start on a broken log, and etcd failed on it each time without changing it.

**Fix.** A label says which log the last copy holds, and no second is made of it. A copy that fails leaves nothing behind.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_a_damaged_log_and_a_lost_disk_need_a_word_and_the_damaged_files_are_kept`.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
