# An evolution saved one time too late

State: fixed

**Found by** independent testing of the limits, by a model.

**How it showed.** After a stretch of 107 s nothing was saved, so a loss could cost two stretches.

**Cause.** The save was decided before a stretch, from the earlier ones alone.

**Fix.** The decision expects a stretch as long as the last. If over a minute is unsaved after it all the same, a save follows at once.

**Test.** `tests/cluster/test_evolution_saves.py::test_a_stretch_of_an_hour_is_saved_before_the_next_begins`.
