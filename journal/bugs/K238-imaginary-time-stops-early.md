# Imaginary time stops a sound evolution (K238)

State: open

**Found by** independent testing of the known bugs, by a model.

**How it showed.** Ten spins that started from a domain wall, with an overlap of 1e-6 with the lowest state, got no row. The message said that errors may have grown.

**Cause.** `rank/grown_errors.py` bounds the worst case, in which all rounding falls into the lowest state.

**Fix.** None was tried yet. It needs the error that was really made, such as from a second evolution with other roundings, or more digits.

**Test.** `tests/open/test_step.py::test_a_start_with_little_of_the_lowest_state_is_cooled` is expected to fail.
