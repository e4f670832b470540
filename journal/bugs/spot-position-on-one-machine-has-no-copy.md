# The position of a run on one machine died with that machine

State: fixed

**Found by** an independent record of clients under faults, by a model.

**How it showed.** Without a shard folder, the step began again although the cluster had idle spares. No value was wrong.

**Cause.** A rank sent its copy to a rank on another machine, and such a run has none.

**Fix.** Agents [make the copies](../two-homes.md), so any machine with slots can take one.

**Test.** `tests/cluster/test_checkpoints.py::test_a_checkpoint_outlives_the_only_machine_of_its_run`
