# The client's full CI skipped a degenerate state

State: fixed

**Found by** a model, which compared 850 random lattices and models with dense matrices. No release had it.

**How it showed.** `FciSolver` judges several roots by these energies. In 26 of the cases one of them was wrong, mostly too high by a whole level, and one did not converge.
So right roots could be doubted, and roots that skip a state could pass. The lowest energy was always right.

**Cause.** Every state started from the same random vector. Its part in a degenerate level is the state that was found, so nothing of that level was left for the next.
Also, a found state kept a trace of other spins, and a direction that nearly cancelled kept its rounding. Either led the search for a high state out of the target.

**Fix.** Each state has a seed of its own. Found states, and directions that lose most of their length, are projected again. Projecting only after a loss to the basis was not enough, since the projection itself can cancel.

**Test.** `test_the_clients_full_ci_finds_each_of_several_states` in `tests/rank/test_eigen.py`.
