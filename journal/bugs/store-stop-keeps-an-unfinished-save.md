# A `stop` during a save left that save's files

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** The files of a save that no entry named stayed until the run was resumed or deleted.

**Cause.** The end is recorded in the same epoch, whose later attempts the last pruning took for live.

**Fix.** That pruning spares only the attempts that entries name. A job that ends without a record, as when the client of `simulate --run` leaves, still keeps them until the next epoch.

**Test.** `test_a_stop_removes_the_save_that_it_interrupts` in `tests/cluster/test_store_failures.py`
