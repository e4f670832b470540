# A very weak field stalled a search

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** An Ising chain in a field of 1e-9 failed at a residual of 3.4e-12.

**Cause.** The default tolerance was scaled by the largest term off the diagonal, and so was the preconditioner's floor, which then magnified rounding.

**Fix.** That floor is at least 1e-5 of the largest term, and couplings under 1e-6 of it no longer scale the tolerance.
We first scaled it by the largest term always. Independent testing showed that a Hubbard chain with U/t = 500,000 then ended on a mixture of spins.

**Test.** `tests/api/test_asked_states.py::test_a_very_weak_field_does_not_stall_a_search`, `tests/api/test_asked_states.py::test_a_weak_hopping_still_couples_the_spins`
