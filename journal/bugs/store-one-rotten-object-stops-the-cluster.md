# One flipped bit on MinIO's disk ended every leader

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** A run's head was damaged on the server's disk. 88 leaders ended in two minutes, and no run went on.

**Cause.** MinIO answers 503 for such a key. The copy was tried only after a read that succeeded, and any failed request passed for an outage.

**Fix.** A key that keeps failing while its copy answers counts as damaged, and is replaced under the ETag of its listing. A new leader that can write its lease leaves a run that it cannot read in the queue. The label, which has no copy, is written again.

**Test.** `test_a_rotten_key_gives_way_to_its_copy_and_is_written_again` in `tests/storage/test_failures.py`, and the tests beside it
