# A run from determinants was judged by the ground state when they were not given again

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** A second `solve` of water's ¹B1 had an exact energy 480 mHa too low, and stored it. No release had this bug.

**Cause.** The fix that made the yardstick answer the user's question took that question from the present call alone.

**Fix.** Stored determinants choose the symmetry as given ones do. The check of an earlier release's exact energy no longer writes to the
run, so `report` still shows the old one.

**Test.** `tests/chemistry/test_wanted_state.py::test_stored_determinants_go_on_choosing_the_symmetry`
