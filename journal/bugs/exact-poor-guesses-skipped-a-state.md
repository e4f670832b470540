# `exact` skipped a state that its poor guesses lacked

State: fixed

**Found by** a model, which compared random geometries with dense matrices. It cut the guesses to 20 functions, to stand for a large active space. With the usual 400 it saw no such skip, up to 850,000 determinants. No release had it.

**How it showed.** Stretched triplet N2 without a point group lost one component of a degenerate state, so its fifth energy was 3.4 mHa too high, and was called converged.

**Cause.** Trials were sums of guesses, and no guess had that component's hidden symmetry.

**Fix.** If the guesses hold under half of a state that was found, or of a start, trials start from random vectors until one finds nothing lower.
The skips went from 7 in 331 searches to none in 513. Good guesses could still lack a state, so [a later fix](exact-trusted-its-guesses.md) replaced this one.

**Test.** `test_the_lowest_state_is_found_though_perfect_guesses_lack_it` in `tests/rank/test_eigen.py`.
