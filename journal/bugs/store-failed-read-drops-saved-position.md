# Two seconds of a bucket's errors cost the saved position

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** A new node's reads of a position got 503 for 2 s. The step started again, though the file was intact.

**Cause.** A failed read was the same kind of problem as a wrong hash.

**Fix.** Reads are repeated for `silence_s`. If ranks have only failed to read, the leader asks again, for as long as the saved work took.

**Test.** `test_a_step_waits_for_a_saved_position_that_it_cannot_read` in `tests/cluster/test_store_failures.py`
