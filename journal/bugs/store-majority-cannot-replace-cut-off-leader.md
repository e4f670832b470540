# Four workers never replace three coordinators that are cut off from them

State: open

**Found by** independent testing of the store, by a model.

**How it showed.** All seven nodes reached the store, and the workers had every slot. The run stood still for as long as the cut lasted.

**Cause.** In `coordinator/election.py`, a node takes over from a living leader only if it reaches over 1.5 times as many nodes. Slots do not count.

**Fix.** None was tried yet. Compare the slots too, without letting two sides take turns.

**Test.** `tests/open/test_store.py::test_the_workers_replace_three_coordinators_that_are_cut_off` is expected to fail with four workers. It passes with five.
