# A very weak field stalled a search

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** An Ising chain in a field of 1e-9 failed at a residual of 3.4e-12.

**Cause.** The default tolerance was scaled by the largest term off the diagonal.

**Fix.** It is scaled by the largest of all terms.

**Test.** `tests/api/test_asked_states.py::test_a_very_weak_field_does_not_stall_a_search`
