# The variance of an exact state was a bound

State: partly fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** State 1 of an Ising chain at a tolerance of 1e-3 had 4.39e-7 for 4.13e-7. In 3 of 4,000 seeds of the differential test, a rough state that was not saved had a residual up to 8% too large, or an energy 4e-10 too high.

**Cause.** `analyze` squared the solver's residual, which with several states is a sum of lengths. That residual and the energy also included the penalty.

**Fix.** H is applied to the saved state, in two vectors. The training's way, the mean of H² less the squared mean, would not resolve a residual under 1e-7.
The last step of a search does the same for each rough state, saved or not, at the cost of one more application of H.
Where H slightly breaks the irrep, the search's ranks hold no other irrep. Such states are therefore saved, also with two vectors, and measured in a space that has all irreps.

With `--save-state never`, the search's own vectors store all irreps, and its last step measures the whole residual. That costs up to 8 times the memory and time, and is done if it takes at most half of the memory.
We did not simply save the states, since whoever gives `never` may have no room for them.

What remains is a cluster too small for that space, `never` with `--storage irrep` or given only on resuming, and a search that has not converged. The breaking terms then add their whole weight, and the residual is an upper bound.
Without the other irreps, only the mean of those terms' square could give it. For a rounded geometry that has the square of H's number of terms, so we did not build it.

**Test.** `tests/api/test_asked_states.py::test_the_variances_of_rough_states_are_measured`, `tests/api/test_asked_states.py::test_the_residual_of_a_rough_state_that_is_not_saved_lacks_the_penalty`, and `tests/api/test_asked_states.py::test_a_residual_has_the_true_part_of_a_broken_symmetry`, whose case with `irrep` storage is an expected failure, with the test after it
