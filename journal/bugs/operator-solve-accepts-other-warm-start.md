# `solve` took another warm start for the stored one

State: fixed

**Found by** independent testing of the operator's commands, by a model.

**How it showed.** `fine/1.6` was accepted for a run that had started from `rough/1.6`.

**Cause.** Only the last part of the path was stored.

**Fix.** A hash of the warm start's result is stored and compared. Runs of earlier releases have none, and are still compared by name.

**Test.** `tests/chemistry/test_wanted_state.py::test_a_run_refuses_another_warm_start_of_the_same_name`
