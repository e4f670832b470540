# A requeued job trained the run of another, cancelled job

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A second job used the same `QSHARD_HOME` while the first waited in SLURM's queue. If it was cancelled, its run took the first job's nodes.
If it ended, the first job sent its `--steps` again, and undid what `resume` had set. Our fixes of the two other requeue bugs had left these cases.

**Cause.** Any queued run was taken for the job's own, and an empty queue for proof that it had submitted nothing.

**Fix.** The file `last-job` names the job that cleared the queue last. A job that finds a run there notes that this one has submitted its command, and clears the queue unless it is
that job itself. The first version cleared only when all nodes had joined, and the other run went on until then. It now clears once the leader answers, which can still be a few steps late.

**Test.** `tests/examples/test_slurm_script.py::test_another_job_may_run_between_two_starts`
