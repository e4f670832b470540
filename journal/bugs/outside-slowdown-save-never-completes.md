# A throttled bucket never got a save

State: fixed

**Found by** independent testing of outside services, by a model.

**How it showed.** A bucket took eight writes a second. In 120 s the ranks started nine times, no save ended, and three sound machines were set aside.

**Cause.** A piece had four tries within 0.35 s. The first that ran out dropped the save and its step, and the new ranks sent the same burst.

**Fix.** A file's failed requests are repeated one at a time, after random pauses, for as long as any of its pieces moves. If saves fail all the same, steps go on without them, and no machine is blamed.

**Test.** `test_a_bucket_that_takes_one_request_in_twenty_gets_and_gives_all_pieces` in `tests/storage/test_failures.py`, and `test_a_failure_costs_no_more_than_it_must` in `tests/cluster/test_store_failures.py`, for `save`
