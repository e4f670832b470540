# An edited `cluster.toml` ends a SLURM job at its requeue

State: open

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After `sed -i` on that file, every job exited with "belongs to another cluster".

**Cause.** The file is a link to `jobs.toml`. An editor that saves by renaming makes it a plain file, which `train.sbatch` refuses.

**Fix.** None was tried yet. Compare the two files' stores, and keep the edited one if they are the same.

**Test.** `tests/open/test_life.py::test_a_batch_job_takes_a_cluster_file_that_an_editor_has_replaced` is expected to fail.
