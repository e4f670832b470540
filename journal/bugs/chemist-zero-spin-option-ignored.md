# `--spin 0` and `--charge 0` were dropped

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** A triplet's FCIDUMP with `--spin 0` gave the triplet.

**Cause.** 0 was taken for not given.

**Fix.** A charge or spin must be the source's own. Integrals do not state a charge, so any is refused with them.

**Test.** `tests/chemistry/test_wanted_state.py::test_a_charge_or_spin_of_zero_is_a_wish_too`
