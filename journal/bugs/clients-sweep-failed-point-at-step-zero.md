# A sweep reported a failed point at step 0

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A point that had committed and reported ten steps had `step` 0 in its row.

**Cause.** The row was built from the error alone.

**Fix.** It has the run's step, or the last one that was reported if the run cannot be read.

**Test.** `test_an_added_point_leaves_the_first_its_run` in `tests/api/test_sameness.py`
