# The SLURM script missed its time limit while it waited for its nodes

State: fixed

**Found by** a model, which read the script.

**How it showed.** With stand-ins for SLURM, a job that got `USR1` while it waited for its cluster was not requeued. Each such wait can last 600 s, and SLURM gives 120.

**Cause.** Bash runs a trap only once the command in the foreground has ended.

**Fix.** Every call to the cluster runs in the background, and the script waits for it with `wait`, which a signal interrupts.

**Test.** `tests/examples/test_slurm_script.py::test_the_time_limit_requeues_a_job_that_still_waits_for_its_cluster`
