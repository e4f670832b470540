# Beside another run, a run did not wait for the ranks of its position

State: fixed

**Found by** an independent attempt to break our fixes, by a model.

**How it showed.** With one node 8 s late, the run went on with one of two ranks, and dropped 41 s of saved work. No value was wrong.

**Cause.** The wait compares the position's ranks with all usable slots, also those that other jobs hold. The sizing for the room that is left does not heed the position.

**Fix.** The wait leaves out the slots of runs that this one cannot displace. It also asks for the position's ranks on each machine, and not only for their sum:
a run that had enough slots on fewer machines dropped its position too. The wait is still no longer than the saved work.

**Test.** `tests/cluster/test_seating.py::test_a_run_beside_another_waits_for_the_ranks_of_its_checkpoint` and `test_a_run_waits_for_as_many_machines_as_saved_its_checkpoint`
