# A SLURM job with `resume --from-audit` dies at its first requeue

State: open

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The requeued job exited with "has not failed, so no step is in doubt".

**Cause.** `train.sbatch` drops the options that must take effect only once, and its list lacked this one.

**Fix.** None was tried yet. Add it to that list.

**Test.** `tests/open/test_life.py::test_a_requeued_batch_job_does_not_go_back_again` is expected to fail.
