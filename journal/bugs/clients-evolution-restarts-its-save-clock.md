# An interrupted evolution forgot its unsaved work

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** Two calls of 45 s each, with short stretches, left no save.

**Cause.** New ranks counted from 0. The save after a repetition added up only the rows in the entry, which are 1 to 64.

**Fix.** The unsaved work is estimated from the entry: the steps since the save, times the mean of those that it still holds.

**Test.** `tests/cluster/test_evolution_saves.py::test_the_work_before_a_restart_counts_towards_a_save`.
