# Distant atoms lost some of their Σ and Δ states

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** The triplet Σ⁻ of CO at 30 Å was 72.5 mHa too high, and converged, in `exact`, `FciSolver` and `solve --states`.

**Cause.** Each atom kept its own reflections, which split the irrep. Lz² joins those parts, so a true Σ state seemed impure in each, and was dropped. Several states took their exact energies from the same guesses.

**Fix.** The symmetries count the flips of Lz², and states are counted from labels. Small exact energies come from the client's full CI, which uses no guesses. Runs that aimed at a higher state are refused.
Such atoms can also turn alone, so the integrals did not tell the relative sign of their Lz. It now comes from the basis functions.

**Test.** `tests/api/test_asked_states.py::test_distant_atoms_have_all_their_sigma_states`, `tests/api/test_asked_states.py::test_a_run_that_an_earlier_release_aimed_at_a_higher_state_is_refused`
