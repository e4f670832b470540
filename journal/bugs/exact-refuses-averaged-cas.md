# `exact` refused a CAS object with several roots

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** It asked for `states=`, although that was given.

**Cause.** It had its own copy of the check, which ignored the count.

**Fix.** All commands share one.

**Test.** `tests/api/test_asked_states.py::test_a_search_takes_a_cas_object_with_several_roots`
