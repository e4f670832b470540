# Beside another run, a run does not wait for the ranks of its position

State: open

**Found by** an independent attempt to break our fixes, by a model.

**How it showed.** With one node 8 s late, the run went on with one of two ranks, and dropped 41 s of saved work. No value was wrong.

**Cause.** The wait compares the position's ranks with all usable slots, also those that other jobs hold. The sizing for the room that is left does not heed the position.

**Fix.** None yet.

**Test.** `tests/cluster/test_seating.py::test_a_run_beside_another_waits_for_the_ranks_of_its_position`, which is expected to fail
