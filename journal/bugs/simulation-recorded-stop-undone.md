# A replaced leader restarted a run whose stop it had just recorded

State: fixed

**Found by** the leader's simulation, in seeds 17706 and 18465.

**How it showed.** The run was recorded as stopped, and then as running, though nobody had resumed it.

**Cause.** When a stop fails, the leader starts the job again. It also did so if only the write of the queue had failed,
after the run's own entry said `stopped`.

**Fix.** A training job that takes its run and finds it stopped ends at once.

**Test.** `tests/cluster/test_concurrent_requests.py::test_a_stop_that_was_recorded_is_not_undone_when_its_call_fails`
