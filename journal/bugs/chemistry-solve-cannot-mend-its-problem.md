# `solve` could not store a run's damaged problem again

State: fixed

**Found by** review of the operator's tools, by a model.

**How it showed.** With no sound copy of the problem, the same `solve` failed, and advised a `train` that nobody had run.

**Cause.** It began by reading the stored problem, for the run's choices.

**Fix.** It then builds the problem as for a new run, and stores it if its hash is the run's, with today's notes or those of the last
release. Five runs of that release were mended so. It needs every first option again, and the same bits from PySCF.

**Test.** `tests/api/test_damaged_problem.py`
