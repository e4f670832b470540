# A saved position is refused because a larger machine has joined

State: open

**Found by** independent testing of spot machines, by a model.

**How it showed.** A node with more cores joined and stayed idle. After a rank's death, the same machines began the step again.

**Cause.** Sizing takes the threads from the cluster's largest machines. They enter the placement, which a position must match, and the position does not store them.

**Fix.** None was tried yet. A position must store every input of its placement.

**Test.** `tests/open/test_spot.py::test_an_idle_machine_does_not_change_the_placement_of_a_position` is expected to fail. On the virtual clock, it compares the threads for which the run is placed.
