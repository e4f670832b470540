# A state-specific CAS object was optimised as an equal average

State: fixed

**Found by** independent testing in research use, by a model.

**How it showed.** Water's first excited state of `state_specific_(1)` ended 21 mHa above PySCF's.

**Cause.** Only a solver's `weights` were read, and a state-specific one has a `state` instead.

**Fix.** `exact` takes a CAS object's weights unless it is given others, and a specific state has the weight 1. `solve`, which has only equal ones, refuses both kinds.

**Test.** `test_a_cas_object_s_weights_are_used_or_refused` in `tests/api/test_given_choices.py`.
