# A late node of a requeued SLURM job cost the saved position

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The run started by itself on two of three ranks, and soon replaced the good position by its own.

**Cause.** A launch took whatever ranks were there. The same lost a position when *more* ranks had come, or when they lay otherwise on their machines.

**Fix.** While a position exists, it decides the launch. The run waits for its ranks for as long as the saved work took, and says so. It then takes just so many, dealt as they were, and grows after the step.
A longer wait would lose more than the position saves. If no machine comes, that wait is the cost.

The first version waited inside the sizing. An independent attempt to break it, by a model, found two new faults. The run held its idle machines against all other jobs meanwhile.
And a refused run began the wait anew at each try, whose notice kept its command from ever giving up. The run now waits in the queue, once for each failure, and only if it could otherwise start.

**Test.** `tests/cluster/test_seating.py::test_a_restarted_cluster_waits_for_a_late_node_of_the_checkpoint`, the two tests before it, and `test_a_run_that_lacks_the_ranks_of_its_checkpoint_lets_others_pass`

**A race remained,** which a test under real SLURM met. A node that got ready while the run was being placed on fewer ranks ended the wait, but that placement was still used, and 162 s of work were dropped.
The run is now sized again. The test is `test_a_machine_that_joins_while_the_run_is_placed_saves_its_checkpoint` in `tests/simulation/test_long_steps.py`.
The slow `test_a_step_is_kept_through_a_notice_and_a_requeue` in `tests/examples/test_slurm.py` runs the whole script, with one and two slots a node.
