# `cluster status` can list a run 30 s late, and a new SLURM job stops unfinished runs (K16)

State: no promise broken

**Found by** a model, which tried a known limit on the real system.

**How it showed.** A run was copied into a folder ledger behind the leader's back, as a replaced leader would write it.
Among 2 runs it was listed at once, and among 3,000 after 21 s. `status` of that run was right at once, and so was the
list for a run that the leader itself had made.

**Cause.** A listing of the ledger that takes over 50 ms is repeated only after 30 s. The SLURM script runs `cluster
clear` before another command, so that a cancelled job's run does not take the nodes.

**Fix.** None. The manual states both. Neither loses a step, and `cluster clear` now takes its runs from the leader's
queue, which is never stale.

**Test.** `tests/cluster/test_run_list.py`,
`tests/examples/test_slurm.py::test_a_job_after_a_cancelled_one_ends_with_its_commands_exit_code`

The late listing (K169) has an expected failure in `tests/cluster/test_stated_limits.py`. To end it, every `cluster status` would have to wait for a listing of thousands of runs.
