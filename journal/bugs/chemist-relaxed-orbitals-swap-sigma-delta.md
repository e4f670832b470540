# With optimised orbitals, a Σ state was returned for a Δ state

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** B2 at 1.6 Å with `E2gx` ended at Lz² = 0, converged and with an error of 0.

**Cause.** The two states changed places as the orbitals relaxed. The result was then judged only by its irrep of D2h, and nothing measured Lz.

**Fix.** The question keeps its Lz in the final orbitals, where the operator comes from their basis functions. A state that has fallen to another momentum is refused. Reaching the Δ state would need a penalty that follows the orbitals.

**Test.** `tests/api/test_asked_states.py::test_a_delta_state_that_relaxes_to_a_sigma_state_is_refused`
