# A program of `open_run` is told of a stop that nobody gave

State: open

**Found by** independent testing of a record of requests under faults, by a model.

**How it showed.** On two machines, a program ended with "was stopped" after another request had touched its run.

**Cause.** A point that arrives while the job makes its last audit leaves the job incomplete, so the scheduler records `stopped`. `_was_stopped` in `coordinator/proposals.py` takes any receipt after the program's own for that stop's.

**Fix.** None was tried yet. The job should take the point or end as `done`, and a receipt must say [whether it is a stop's](record-stop-misses-open-run.md).

**Test.** `tests/open/test_life.py::test_a_point_that_comes_during_the_last_audit_is_answered` is expected to fail. It runs on the virtual clock.
