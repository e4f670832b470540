# The variance of an exact state was a bound

State: partly fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** State 1 of an Ising chain at a tolerance of 1e-3 had 4.39e-7 for 4.13e-7.

**Cause.** `analyze` squared the solver's residual, which with several states is a sum of lengths.

**Fix.** H is applied to the saved state, in two vectors. The training's way, the mean of H² less the squared mean, would not resolve a residual under 1e-7.
The residual of a state that is not saved stays the solver's, with its penalty. At a tolerance of 1e-4, the differential test found one that was 8% too large. Saving it unasked could fill a disk.

**Test.** `tests/api/test_asked_states.py::test_the_variances_of_rough_states_are_measured`, and the expected failure `tests/api/test_asked_states.py::test_the_residual_of_a_rough_state_that_is_not_saved_lacks_the_penalty`
