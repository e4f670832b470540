# A stopped `solve` submitted a search for the exact energy

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** After `cluster clear`, a new run took all slots for 28 steps, and its result was thrown away.

**Cause.** The yardstick did not look at how the training had ended.

**Fix.** It takes the snapshot of that end, and searches only if the run is done. The stopped state is still measured once, since Python returns its
`Solution`.

**Test.** `test_a_stopped_solve_begins_no_search` in `tests/api/test_one_step.py`
