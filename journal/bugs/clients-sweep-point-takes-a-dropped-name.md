# A new point of a sweep failed on the run of a dropped one

State: fixed

**Found by** a lead from independent testing of the clients, by a model.

**How it showed.** After a sweep of two objects, a sweep of the second and a third failed the third with "started with other inputs".

**Cause.** A point whose position's name was taken got the first name that no point of this list had, though a run existed there.

**Fix.** It gets a name that has no run.

**Test.** `test_a_new_point_does_not_take_the_name_of_a_dropped_one` in `tests/cli/test_sweep.py`
