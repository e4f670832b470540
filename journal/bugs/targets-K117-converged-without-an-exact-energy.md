# Without an exact energy, a higher state can be called converged

State: cannot be fixed here

**Found by** a review of the manual's limits, by a model.

**How it showed.** An electron stays on a single site, although a band whose sites each lie 1 hartree higher reaches 0.2 below it. The test cuts the selected CI to one determinant, to stand for a large space.

**Cause.** The selected CI shows no trace of the lower state, and the higher one is a true eigenstate.

**Fix.** None. H can be changed among the determinants that neither the circuit nor the selected CI touches, so that a lower state appears and no measured figure moves.
So only a search of the whole space can show a state to be the lowest, and `--exact` makes one. The manual says what `converged` shows without it.

**Test.** `tests/api/test_asked_states.py::test_without_an_exact_energy_only_the_lowest_state_has_converged`
