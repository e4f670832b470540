# On NFS, other nodes called a fresh save missing

State: fixed

**Found by** independent testing of outside services, by a model, with a file system that caches missing names as NFS does.

**How it showed.** `verify` named 41 files as missing that all existed, and `resume` on another node computed the whole search again.

**Cause.** Each node had looked for the run's folder before it existed, and its kernel remembered that for up to a minute.

**Fix.** After a miss, the folders above are opened, which renews that cache, and the access is repeated. Real NFS was not tried.

**Test.** `test_a_name_that_is_remembered_as_missing_is_looked_up_again` in `tests/storage/test_failures.py`
