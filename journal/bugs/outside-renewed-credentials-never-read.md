# Renewed credentials were never read

State: fixed

**Found by** independent testing of outside services, by a model.

**How it showed.** The credentials file got new keys, and the old ones expired. All nodes went on sending the old ones, and no step came.

**Cause.** A process kept one boto3 client, which reads that file only when it is made.

**Fix.** A request that is refused with 400, 401 or 403 is repeated once, by a new client.

**Test.** `test_renewed_credentials_are_read` in `tests/storage/test_failures.py`
