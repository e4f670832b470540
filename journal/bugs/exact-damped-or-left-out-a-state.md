# `exact` damped a state out of its start, or left out its symmetry

State: fixed

**Found by** a model, which compared a model of two bands with dense matrices. No release had it.

**How it showed.** Pairs hop in the upper band, so the ground state lies far below each of its determinants. With that band 30 units high, an energy 15 to 24 units too high was called converged.
With an attraction in that band instead, and 7.9 million determinants, the ground state's symmetry was not stored. The lowest state that was lay 1.57 units higher.

**Cause.** The random start was damped by the eighth power of a determinant's height above the guess, in hartree whatever the couplings. And above 4 million determinants the guesses still chose the symmetries.

**Fix.** The damping begins above a proven bound, and every symmetry that the target allows is searched. [The options and their costs](../exact-starts.md#what-the-selected-ci-may-still-decide).

**Test.** `test_a_state_far_below_its_determinants_is_found` and `test_a_large_space_keeps_a_symmetry_whose_guesses_lie_high` in `tests/rank/test_eigen.py`.
