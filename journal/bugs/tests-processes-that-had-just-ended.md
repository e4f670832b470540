# Four tests could meet a process that had just ended

State: fixed

**Found by** reading the tests for failures that come only now and then, by a model.

**How it showed.** With a pause of 1.5 s after each SIGKILL, `test_the_running_step_outlives_the_leaders_machine` failed with `NoSuchProcess`. The other three were not seen to fail.

**Cause.** Children die with their supervisor, and may be reaped before the test kills them too. `tests/storage/etcd/test_member.py::test_a_member_that_was_left_out_brings_its_steps_but_never_serves_its_log` did the same.
`test_etcd_dies_with_its_supervisor` and `test_a_signal_ends_every_process_and_keeps_the_steps` asked for the state of a process that could be reaped between two questions.

**Fix.** A process that is gone counts as killed, and as ended.

**Test.** Those four, in `tests/cluster/test_adoption.py`, `tests/storage/etcd/test_member.py` and `tests/cli/test_training.py`.
