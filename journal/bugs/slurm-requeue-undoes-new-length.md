# A requeue put back the `--steps` of `sbatch`

State: fixed

**Found by** independent testing of the SLURM script, by a model.

**How it showed.** A run that `resume` had extended to a million steps ended as "done 1500 of 1500" after the time limit.

**Cause.** Each start sent the original command as a new request.

**Fix.** If a restart finds a run in the queue, the options that a run stores are left out, and so is `--replan`. Otherwise the first start never submitted it, and the command goes whole. `train` is given the stored length. A first version left `--steps` out there too, which `train` refuses, so every restart failed. The stand-in for qshard could not show that, and the tests on a real SLURM did. A second still sent `--storage`, which a run refuses after `resume --replan` has changed it.

**Test.** `tests/examples/test_slurm_script.py::test_a_restart_leaves_a_queued_runs_length_and_options_as_they_are`, and the slow `test_slurm.py::test_a_requeue_keeps_a_length_that_was_changed_meanwhile`.
