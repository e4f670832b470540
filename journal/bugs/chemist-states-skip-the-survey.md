# Several states got no word of a lower spin, or of an unclear `ISYM`

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** Two singlets of methylene came without the warning of its triplet, and the `ISYM=1` of a water cation was dropped in silence.

**Cause.** Both checks were part of aiming at one state.

**Fix.** They are part of the question, for every command. The two readings of `ISYM=1` must agree on each wanted state.

**Test.** `tests/api/test_asked_states.py::test_several_states_are_told_of_a_lower_spin_too`, `tests/chemistry/test_constant_isym.py`
