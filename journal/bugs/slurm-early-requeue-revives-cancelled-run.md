# A job that was requeued while it started trained an earlier, cancelled run

State: fixed

**Found by** independent testing of the SLURM script, by a model.

**How it showed.** The cancelled run took all ranks, and the new one waited behind it.

**Cause.** `cluster clear` ran only at the first start, which need not get that far.

**Fix.** A file for each job says whether it has cleared the queue. Clearing at every start would hide whether the command had been submitted.

**Test.** `tests/examples/test_slurm_script.py::test_a_job_that_was_requeued_while_it_started_still_stops_older_runs`
