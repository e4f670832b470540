# A penalty hid a part of another spin from the residual of `exact`

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** The second singlet of `hubbard 4 u=1.6`, in 8 vectors, was reported with a residual of 9e-11 and had 6e-9. At u=1.6055 it converged with 1.5e-7.

**Cause.** The search converges H plus the penalty, which had lifted a triplet to nearly that singlet's energy. A part of it then costs that operator no residual.

**Fix.** Before a state is kept, the spread of the penalty is measured. If it could show in the residual, the other spins are projected out.
A part of another Lz cannot be removed so. The state's residual is then measured with H alone, and reported as it is.
This costs one more application of the penalty for each state, and no step. Searches that 0.4.0 began step as before, and their saved states are measured when they are read.

**Test.** `tests/api/test_asked_states.py::test_a_triplet_that_the_penalty_lifts_to_a_singlet_does_not_stay_in_it`, and `tests/api/test_asked_states.py::test_the_saved_states_of_an_earlier_release_s_search_are_measured`
