# A search can miss a lower state by chance

State: cannot be fixed here

**Found by** a review of the manual's limits, by a model.

**How it showed.** At a tolerance of 0.01, a well of depth 1 on the basis state of which the random start has least was missed.

**Cause.** A state that lies d lower adds only d times its amplitude to the residual.

**Fix.** None. No number of products with H short of the space's size proves a state the lowest. The chance is about the tolerance over d, and the default tolerance is 1e-10.

**Test.** `tests/api/test_asked_states.py::test_a_search_whose_start_nearly_lacks_the_lowest_state_finds_it`
