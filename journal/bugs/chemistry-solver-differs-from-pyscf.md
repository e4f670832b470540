# `FciSolver` ignored `max_memory` and PySCF's argument names

State: fixed

**Found by** independent testing of release 0.3.0, by a model.

**How it showed.** `fcivec=` raised `TypeError`, and NEVPT2 of a large space an empty `AssertionError`.

**Cause.** The limit of a call was taken for a setting of the eigensolver. PySCF then took a state without a matrix for an array of one element.

**Fix.** The signatures are PySCF's, and such a state refuses to become an array, with the memory that it needs. A call's limit overrides the
solver's, but for a CAS object's: that is passed at every call, so a limit set on the solver would never hold.

**Test.** `tests/adapters/test_pyscf_interface.py`
