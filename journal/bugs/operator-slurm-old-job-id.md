# A SLURM job with an old job's ID did not start

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `cluster init` refused, since the cluster file existed.

**Cause.** The script names that file by the job's ID. Its test of a reused ID had a stand-in for `cluster init` that never refused.

**Fix.** The script removes the old file first, and the stand-in refuses like the real command.

**Test.** `tests/examples/test_slurm_script.py::test_a_new_job_with_an_old_id_inherits_nothing`
