# The copies of other runs took the room that a save needed

State: fixed

**Found by** an independent attempt to break the [second homes](../two-homes.md), by a model that read the code.

**How it showed.** A save that found a disk full removed only its own run's copies. Those of resting runs stayed, so a run that had fitted beside them in release 0.4.1 could fail. An upgrade copies all old runs, so it could bring that about by itself.
The removal also counted a drained or ending machine as a holder, and so could take a file's last home. Two removals at once could each have counted on the other's copy.

**Fix.** Other runs' copies go if the run has none there, or if a disk is full again. They stay away from those machines until its job ends, or the leader would make them again within `set_aside_s`. Removals take turns, and leave each file a home.

**Test.** `tests/cluster/test_second_homes.py`: `test_the_copies_of_other_runs_make_way_too_until_the_run_has_ended` and `test_a_copy_makes_no_way_if_the_other_is_on_a_machine_that_is_to_leave`
