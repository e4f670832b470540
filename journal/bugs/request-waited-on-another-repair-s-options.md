# A request waited for a repair that had other options than its own

State: fixed

**Found by** a model, which interrupted the recomputation of a state of `exact`. No release had it, and no value was wrong.

**How it showed.** After the leader's death, `analyze` was refused for the run's stored `--min-ranks`. A request of high priority waited behind a long run, since one of low priority had asked first.
And after three `resume` commands it failed, saying that the states had been computed again, though they had not.

**Cause.** A request waited for whatever job had the run, with that job's options. A repair that a command had replaced counted as completed.

**Fix.** A job that waits and has no steps to make is queued again, with at least the request's priority and any number of ranks. The stored options stay.
A replaced repair does not count, and another job's error no longer ends the request.

**Test.** The last three in `tests/cluster/test_unread_states.py`.
