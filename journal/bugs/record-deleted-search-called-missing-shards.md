# A search that was deleted under its reader was reported as damaged

State: fixed

**Found by** checking a record of clients' requests, by a model.

**How it showed.** With a shard folder, a waiting `analyze` ended with "000000.shard is missing" and exit code 1.

**Cause.** The leader checked that the run exists only before it queued the request.

**Fix.** After a failure it looks again. A deleted run is named as such, and files that a repair has replaced are read instead.

**Test.** `tests/cluster/test_readers.py`
