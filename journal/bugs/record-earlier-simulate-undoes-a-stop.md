# A second `simulate --run` that waits undoes a `stop`

State: open

**Found by** independent testing of a record of requests under faults, by a model.

**How it showed.** Two commands waited for one queued simulation. After `stop` the first ended, and the second queued the run again.

**Cause.** In `coordinator/run_changes.py`, a command that waits for another's job leaves no receipt. So it cannot tell that the stop came after it.

**Fix.** None was tried yet. The waiting command must end when the job that it waits for is stopped, also across a change of leader.

**Test.** `tests/open/test_life.py::test_a_stop_ends_every_command_that_waits_for_a_simulation` is expected to fail. It runs on the virtual clock.
