# A radical's second Σ state was a Δ state

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** OH in 6-31G with `A1` and two states was 1.09 eV too low, and converged. `exact` could do the same in a large space, with a warning (K114).

**Cause.** Only the lowest state decided whether the orbitals had to be cylindrical. `exact` checked its guesses, and not its states.

**Fix.** All wanted states decide, and a geometry is loaded again in averaged orbitals if need be. Lz² is measured on every returned state.

**Test.** `tests/api/test_asked_states.py::test_the_second_sigma_state_of_a_radical_is_no_delta_state`, `tests/api/test_asked_states.py::test_a_search_measures_the_momentum_that_its_guesses_promised`
