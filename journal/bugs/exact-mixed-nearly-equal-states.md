# `exact` ended on a mixture of nearly equal states

State: fixed

**Found by** a model, against dense matrices. No release had it.

**How it showed.** H8 at 4.5 Å was up to 1.6e-6 too high, and an Ising ring in a weak field 4e-8. Both were called converged, which promises 1e-8.

**Cause.** The smallest tolerance was 1e-6. Any mixture of states that lie closer has so small a residual, and the solver's basis cannot show their gap.

**Fix.** The tolerance goes down to 1e-8 for a random start, for guesses within 20 mHa of each other, and where a state takes over 45 applications.
Other molecules keep theirs, since 1e-8 for all would cost about half as much again. One search in 513 still ended 2e-8 high, for two H3 that were 9 Å apart. [A later fix](exact-trusted-its-guesses.md) replaced this one.

**Test.** `test_two_states_that_nearly_coincide_are_told_apart` in `tests/rank/test_eigen.py`.
