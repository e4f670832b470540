# CASSCF with unequal weights ended at a saddle

State: fixed

**Found by** independent testing of inputs and results, by a model.

**How it showed.** Water (4,4) with the weights 99 and 1 converged 30 mHa above the symmetric minimum.

**Cause.** The search for the active irreps averaged the states equally.

**Fix.** Both searches, for small and for large spaces, lower the energy with the run's weights.

**Test.** `test_the_test_for_a_saddle_has_the_run_s_weights` in `tests/api/test_given_choices.py`.
