# A nearly degenerate lattice had not converged after 1,000 steps

State: no promise broken

**Found by** independent testing of `exact`, by a model.

**How it showed.** Seven spins with all bonds equal to 1e-5 have 35 states in a few crowded levels. With `--states 32 --vectors 38`, the search had found five after 1,500 steps, as is that of 0.4.0.

**Cause.** Those are the fewest vectors that Davidson's method takes, and three pairs cannot hold a level of 14 states.

**Fix.** None is needed. That search converges after 4,516 steps, and with the default vectors after 549. One state that takes over 5,000 steps ends the search with the advice to give more vectors.

**Test.** None, since no figure was wrong.
