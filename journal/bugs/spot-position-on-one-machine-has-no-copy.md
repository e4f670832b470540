# The position of a run on one machine died with that machine

State: open

**Found by** an independent record of clients under faults, by a model.

**How it showed.** Without a shard folder, the step began again although the cluster had idle spares. No value was wrong.

**Cause.** A rank sends its copy to a rank on another machine, and such a run has none.

**Fix.** None, and none was built. Files travel only between the ranks of one launch, and a spare runs none. It would take a new protocol between agents, and a position could be named only once that copy was whole.
After a notice a spare takes the ranks over anyway, so the copy would serve only a machine that vanishes without one.
It costs at most one step's work, and a shard folder avoids it.

**Test.** `tests/cluster/test_saved_positions.py::test_a_position_outlives_the_only_machine_of_its_run`, which is expected to fail
