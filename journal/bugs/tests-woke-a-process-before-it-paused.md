# Tests could wake a process before it had paused

State: fixed

**Found by** reading the tests for failures that come only now and then, by a model.

**How it showed.** With 0.3 s between a fault point's mark and its stop, `test_a_machine_that_joins_as_a_round_begins_computes_with_the_last_plan_first` waited in vain.

**Cause.** A point leaves its mark, and then stops its process. Dozens of tests send SIGCONT as soon as they see the mark. If the process has lost its core in between, that signal comes first, and the process stays stopped.
A few tests and `Scene.wake` waited for the stop. The others did not, nor did the trials that strike a handover or a position.

**Fix.** The fixture `arm` shows a pause only once its process has stopped or ended. Those trials wait too.

**Test.** `tests/test_faults.py::test_a_test_sees_a_pause_only_once_the_process_has_stopped`
