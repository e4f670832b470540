# The variance of a stored state left out terms of H

State: fixed

**Found by** independent testing in research use, by a model.

**How it showed.** A Heisenberg state that was trained under a transverse field had the variance 0.015 for 4.208.

**Cause.** The residual was measured within the state's own counts, which is right only for `exact`, whose H keeps them. It also included a training's penalties.

**Fix.** `measured_root` widens to the counts that H keeps, is complex if H is, and leaves penalties out. Widening only the storage changed nothing at first: the ranks also project onto the search's own counts.

**Test.** `test_a_state_that_keeps_more_than_its_hamiltonian` and `test_the_variance_of_a_stored_state_leaves_out_penalties` in `tests/api/test_stored_state_readers.py`.
