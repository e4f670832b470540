# On MinIO 2024-12-18 no amplitudes were ever removed

State: fixed

**Found by** independent testing of outside services, by a model.

**How it showed.** All 20 saves of a run stayed in the bucket, also after `delete`.

**Cause.** That server wants `Content-MD5` with a removal of many keys, which boto3 no longer sends. The refusal was only logged.

**Fix.** What such a request refuses or leaves is removed key by key.

**Test.** `test_a_removal_outlasts_a_server_that_refuses_its_first_requests` in `tests/storage/test_failures.py`
