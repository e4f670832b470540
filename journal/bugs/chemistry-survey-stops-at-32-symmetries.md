# The survey of states passed over all symmetries but 32

State: fixed

**Found by** review of the chemistry inputs, by a model.

**How it showed.** In a model of a dimer among eight atoms, `solve` aimed at a state 0.2 hartree too high. Only an exact energy would have
shown that.

**Cause.** Symmetries were sorted by their lowest determinants, and the rest dropped.

**Fix.** It goes on, to at most 256, while a symmetry may hold a lower state. What it leaves out counts as a rival of the trained state.

**Test.** `tests/chemistry/test_unproved_states.py::test_the_survey_goes_on_while_another_symmetry_may_be_lower`,
`tests/chemistry/test_unproved_states.py::test_a_symmetry_that_the_survey_left_out_is_a_doubt`
