# NEVPT2 gave a wrong energy when its work was stopped

State: fixed

**Found by** an independent record of clients' requests, by a model.

**How it showed.** After `cluster clear`, `nevpt2` of water (4,4) exited with 0 and an energy 0.146 mHa too high.

**Cause.** Its perturbers are the recurrences of a temporary run. A stopped run was returned as it was, and what it had not computed counted as 0. `FciSolver` took the result of a stopped training likewise.

**Fix.** `follow_to_end` raises unless the run ends `done`. Spectra, evolutions and `FciSolver` use it, whether or not the run has a name.

**Test.** `test_nevpt2_fails_if_its_own_run_is_stopped` in `tests/api/test_unfinished_runs.py`.
