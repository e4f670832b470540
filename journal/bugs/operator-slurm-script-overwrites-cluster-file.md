# The SLURM script replaced a standing cluster's file

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A `cluster.toml` in `QSHARD_HOME` became a link to the job's file, and its secret was lost.

**Cause.** `ln -sfn` removes whatever has the name.

**Fix.** The job is refused unless the name is free, or is a link that an earlier job made.

**Test.** `tests/cluster/test_own_files.py::test_the_slurm_script_leaves_a_standing_clusters_file_alone`.
