# A healthy run with large entries was called damaged

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** `verify` named a damaged entry in 3 of 20 calls while the run trained.

**Cause.** An entry's parts were read one by one, and each commit deletes the oldest entry's.

**Fix.** One transaction reads all entries with their parts.

**Test.** `tests/storage/etcd/test_counters.py::test_large_entries_are_whole_though_a_commit_follows_each_request`.
