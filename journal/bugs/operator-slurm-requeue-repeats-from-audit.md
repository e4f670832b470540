# A SLURM job with `resume --from-audit` died at its first requeue

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The requeued job exited with "has not failed, so no step is in doubt".

**Cause.** `train.sbatch` drops the options that have already taken effect, and its list lacked this one.

**Fix.** It is dropped too. So are `--rounding` and `--spare-memory-gib`, which a requeue would have set back after `resume` had changed them.

**Test.** `tests/examples/test_slurm_script.py::test_a_restart_does_not_give_again_what_has_taken_effect`.
