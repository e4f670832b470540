# Of two starts of one run at one moment, one hung and the other could not be stopped

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** In 3 of 14 rounds one process waited in `flock`, and `status` showed a training run as stopped.

**Cause.** `live.toml` was removed, written, opened again by name, and then locked with no deadline.

**Fix.** It is created exclusively, locked without blocking, checked to be still in place, and only then written. A
left-over file is removed under its lock. A command claims only once its coordinator answers, and checks its claim again
after the submission.

**Test.** `tests/cluster/test_following.py::test_of_two_starts_at_one_moment_one_trains_and_can_be_stopped`
