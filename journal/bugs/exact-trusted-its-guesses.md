# `exact` trusted its guesses, and skipped ground states

State: fixed

**Found by** a model, which compared random arrangements of distant hydrogen fragments with dense matrices. No release had it.

**How it showed.** In 6 of 40 an energy was 9 to 23 mHa too high, and was called converged. The third state of H8 at 4.5 Å was 1.4e-7 too high.

**Cause.** Starts, gaps and the guard against skipped states all came from one selected CI. It can lack a state altogether, with no sign of that. Also, only 256 symmetries got guesses, and the others were left out.

**Fix.** Each state starts from a random vector, and ends at a residual of 1e-10, which needs no gap. All symmetries are searched. [The options and their costs](../exact-starts.md).

**Test.** `test_the_lowest_state_is_found_though_perfect_guesses_lack_it`, `test_the_crowded_states_of_distant_atoms_are_told_apart` and `test_a_symmetry_beyond_those_that_get_guesses_is_searched` in `tests/rank/test_eigen.py`.
