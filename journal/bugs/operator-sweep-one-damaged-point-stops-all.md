# One unreadable run stopped a whole sweep

State: fixed

**Found by** independent testing of the operator's commands, by a model.

**How it showed.** There was one error line, no table and no progress.

**Cause.** The sweep looked up every run outside the handling of its point.

**Fix.** A run that cannot be read counts as existing, and fails in its own row.

**Test.** `tests/cli/test_sweep.py::test_a_run_that_cannot_be_read_fails_only_its_point`
