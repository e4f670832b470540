# A symmetry that got no guess was left out of a search

State: fixed

**Found by** a review of what guesses decide, by a model.

**How it showed.** With the limit on open shells lowered, four distant sites missed the singlet that has one electron on each.

**Cause.** A configuration of over ten open shells gets no guess. If all other guesses were exact, the search was narrowed to theirs.

**Fix.** No guess counts as exact while a symmetry is neither solved nor has a root.

**Test.** `tests/api/test_asked_states.py::test_a_symmetry_without_a_guess_is_searched_too`
