# Two tests of late processes depended on the machine's speed

State: fixed

**Found by** the whole test suite, at a load of about 80 on 32 cores.

**How it showed.** `test_a_backup_that_takes_a_run_s_place_is_left_as_it_is` got no error in three cases, and `test_a_late_retry_spares_the_next_run` did not find its paused leader.

**Cause.** The first began to follow its run only after the folders were swapped. If the job had failed by then, it was told of the backup, which is done. A sleep there made all six cases fail.
In the second, a node ends a coordinator that stays paused, and the test took longer than that.

**Fix.** Both force their order, and assert what they did before. The first follows the run before the swap, as a command does, and passes with that sleep. The second also pauses the leader's node.

**Test.** Those two, in `tests/cluster/test_moved_runs.py` and `test_late_leaders.py`.
