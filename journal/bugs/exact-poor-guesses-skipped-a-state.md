# `exact` skipped a state that its poor guesses lacked

State: fixed

**Found by** a model, which compared random geometries with dense matrices. It cut the guesses to 20 functions, to stand for a large active space. With the usual 400 it saw no such skip, up to 850,000 determinants. No release had it.

**How it showed.** Stretched triplet N2 without a point group lost one component of a degenerate state, so its fifth energy was 3.4 mHa too high, and was called converged.

**Cause.** Trials were sums of guesses, and no guess had that component's hidden symmetry.

**Fix.** If the guesses hold under half of a state that was found, or of a start, trials start from random vectors until one finds nothing lower.
The skips went from 7 in 331 searches to none in 513. Good guesses can still lack a state, which the manual says.

**Test.** `test_poor_guesses_do_not_hide_a_state_of_a_symmetry_that_they_lack` in `tests/rank/test_eigen.py`.
