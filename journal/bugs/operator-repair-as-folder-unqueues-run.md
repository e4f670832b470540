# Repairing a cluster's run as a folder took it out of the queue, and left it one rank

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With the cluster down, `verify ledger/runs/NAME --repair` mended a copy, and said that no amplitudes were stored. After `cluster up` the run was
`stopped`. It had been started with `--ranks all`, and a plain `resume` gave it one rank. No step was lost.

**Cause.** The repair was a job of a private cluster. Such a job stores its own options, in which a rank count is fixed, and ends the run as stopped.

**Fix.** Only the ledger can be repaired from there, so the client does that without a job. The run's state and options stay as they are, and the verdict names the saved step.
Training such a run as a folder is another matter: like any private run, it stores the rank count that it has.

**Test.** `tests/cluster/test_moved_runs.py::test_a_cluster_s_run_that_is_repaired_as_a_folder_goes_on_with_its_ranks`
