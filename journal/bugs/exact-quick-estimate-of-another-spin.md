# An unfinished search's upper bound lay 331 mHa too low

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** Ten steps from a trained singlet Σ⁻ of NH gave the triplet's energy plus its penalty.

**Cause.** The spin was checked only once a state had converged.

**Fix.** When the steps end, the ranks make the estimated state and measure the penalty's mean p. The wanted part lies at most the residual times sqrt(p / (1 - p)) higher, which is the bound. From p = 0.5 on there is none.
A warm start also gets a penalty that clears the lower states. That alone would have rested on estimates again.

**Test.** `tests/api/test_asked_states.py::test_an_unfinished_search_gives_only_upper_bounds`
