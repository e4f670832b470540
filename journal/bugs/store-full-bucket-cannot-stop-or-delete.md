# In a full bucket a running run could be neither stopped nor deleted

State: partly fixed

**Found by** independent testing of the store, by a model.

**How it showed.** Other data filled MinIO's disk. `stop` failed after 64 s, and `delete` refused a run that was not stopped.

**Cause.** Both need a write, and only a folder had room in reserve.

**Fix.** A bucket gets the same reserve of 16 MiB with its first save. A write of the ledger that finds no room removes it.

MinIO keeps a removed object in its trash for some minutes, so the room comes late: the next write succeeded after 264 s. A `stop` that was given 200 s still failed. A reserve of many small objects went to the trash too.

**Test.** `test_a_ledger_in_a_full_bucket_writes_in_the_room_of_its_reserve` in `tests/storage/test_failures.py`
