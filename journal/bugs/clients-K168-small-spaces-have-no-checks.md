# `FciSolver` neither saves nor checks small active spaces (K168)

State: no promise broken

**Found by** a model, which read the manual's limits.

**How it showed.** With every amplitude changed by one part in 1e8, a CASCI of H2 ended without an error.

**Cause.** Such a space is computed in the caller's process, with no ranks and no ledger.

**Fix.** None. PySCF's own loop and integrals lie in the same process, and are neither saved nor checked, so the answer would be no safer. A `cluster` or `ranks=2` gives the solver ranks with all checks.

**Test.** An expected failure in `tests/cluster/test_stated_limits.py`
