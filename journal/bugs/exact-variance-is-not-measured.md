# The variance of an exact state was a bound

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** State 1 of an Ising chain at a tolerance of 1e-3 had 4.39e-7 for 4.13e-7. In 3 of 4,000 seeds of the differential test, a rough state that was not saved had a residual up to 8% too large, or an energy 4e-10 too high.

**Cause.** `analyze` squared the solver's residual, which with several states is a sum of lengths. That residual and the energy also included the penalty.

**Fix.** H is applied to the saved state, in two vectors. The training's way, the mean of H² less the squared mean, would not resolve a residual under 1e-7.
The last step of a search does the same for each rough state, saved or not, at the cost of one more application of H.
Where H slightly breaks the irrep, the search's ranks hold no other irrep. Such states are therefore saved, also with two vectors, and measured in a space that has all irreps.

With `--save-state never`, the search's own vectors first stored all irreps, at up to 8 times the memory and time, and without that room the residual stayed a bound: 1.8e-5 for 5.0e-6.
We thought that only the square of the breaking terms could do without them. But a training's variance already applies such terms for one irrep at a time, in the second vector. The last step of every such search now does the same.
A search that has not converged still adds those terms' whole weight, since its state is not in a vector.

**Independent attempt** (by a model). Ranks that were killed in the last step changed no bit of the residual, and searches that 0.4.1 began went on.

**Test.** `tests/api/test_asked_states.py::test_the_variances_of_rough_states_are_measured`, `tests/api/test_asked_states.py::test_the_residual_of_a_rough_state_that_is_not_saved_lacks_the_penalty`, and `tests/api/test_asked_states.py::test_a_residual_has_the_true_part_of_a_broken_symmetry` with the test after it
