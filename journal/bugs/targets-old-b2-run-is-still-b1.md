# A B2 run of 0.4.0 was confirmed, though it held B1

State: fixed

**Found by** independent testing of the fixes to targets, by a model.

**How it showed.** The same command went on with it in silence.

**Cause.** [Turning the orbitals](chemist-irrep-b2-gives-b1.md) changes no integral, and a run's degenerate orbitals may be turned by chance.

**Fix.** A run whose orbitals are a quarter turn from the wanted Π state's is refused.

**Test.** `tests/api/test_asked_states.py::test_a_run_in_which_an_earlier_release_turned_only_the_labels_is_refused`
