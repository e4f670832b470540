# A flipped applied index was believed after a member was sent a database

State: fixed

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** In a test, such a folder was read without the steps that only its log had.

**Cause.** The index was checked against the entry that wrote the last value, and that member's log has no such entry.

**Fix.** An intact value that a sound log lacks under any key is older than the log, so the log is applied from its snapshot.

**Test.** `tests/storage/etcd/test_applied_index.py::test_a_flipped_index_is_not_believed_where_the_log_lacks_the_last_value`.
