# One damaged TLS record ended a run as failed

State: fixed

**Found by** independent testing of outside services, by a model.

**How it showed.** A reply from an HTTPS bucket had a record that failed its check. The run ended as `failed`, with no retry.

**Cause.** botocore lets urllib3's `SSLError` through while a body is read, and only botocore's own errors were caught.

**Fix.** Every error of a request becomes a `RequestError`, and is repeated.

**Test.** `test_any_error_inside_a_reply_is_that_of_a_request` in `tests/storage/test_failures.py`
