# One dead or hung node kept a SLURM job from being requeued

State: fixed

**Found by** independent testing of the SLURM script, by a model.

**How it showed.** The script said that the job was queued again, and it ended at its time limit for good. A hung node also kept the allocation after the command had ended.

**Cause.** It waited for `srun` without a deadline, and that waits for every node until SLURM marks it down.

**Fix.** It waits 30 s at most.

**Test.** `tests/examples/test_slurm_script.py::test_a_hung_node_does_not_prevent_the_requeue`
