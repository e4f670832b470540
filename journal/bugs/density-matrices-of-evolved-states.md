# Density matrices of evolved states were wrong

State: fixed

**Found by** independent testing in research use, by a model.

**How it showed.** A Hubbard chain that was quenched with a transverse field had a double occupancy of 0.285 for 0.073. Sides of unequal size ended in an `IndexError`.

**Cause.** The passes take a sector's rows for the up spins. An evolution, or a circuit on a stored start, chooses the cheapest sides, and the analysis reused those.

**Fix.** `space_for_reading` and `space_holding` load the state into a sector whose rows are the up spins, and the planner asserts that they are.

**Test.** `test_a_quenched_state` and `test_a_random_state_whose_sides_are_no_spins` in `tests/api/test_stored_state_readers.py`.
