# A warm start of several states began above the usual start

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** Three states of LiH began 8.3 mHa higher from a neighbour's ground state.

**Cause.** The candidates were compared on one determinant, before the starts were put in.

**Fix.** They are compared as they will be trained.

**Test.** `tests/api/test_asked_states.py::test_a_warm_start_of_several_states_begins_no_higher`
