# `stop` exited 0 and stopped nothing, if the run's command was paused

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The run was "stopped" at step 27, and at step 840 twelve seconds after it woke.

**Cause.** `stop` returned if no command answered within 3 s.

**Fix.** It then writes the stop to the run's ledger itself, in a new epoch. That shuts out a paused command, and one on
another machine.
So stopping an interrupted run now writes to it. If the disk refuses that, `stop` fails only if `live.toml` is there.

**Test.** `tests/cluster/test_following.py::test_stop_shuts_out_a_command_that_is_paused`
