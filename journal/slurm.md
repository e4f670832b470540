# SLURM: a batch script on the standing cluster

## Problem

Under MPI one dead node ends the job. We need a job that outlives a node, and a run that outlives the job.

## Choice

A plain script that users can edit, rather than a command that generates one: sites differ in accounts,
partitions and modules, and each would have become an option. Every allocation gets a fresh cluster file,
since its hosts differ, on the same ledger folder.

Stopping at the time limit needs no checkpoint, because every step is committed. The script only ends the
nodes and requeues.

## What the test showed

It runs Debian's SLURM 22.05 with five `slurmd` on one machine.

- With `--no-kill` on both `sbatch` and `srun`, the controller logs "Killing ... StepId=0 on failed node",
  yet the other nodes' tasks live on. The spare took over, also when the dead node held the leader.
- Submitting at once would start on whichever nodes had joined, and announce a degradation. Hence
  `cluster status --wait-for`.
- We first shortened the job's limit with `scontrol update`. Without an accounting database that version
  refuses ("the DB index is being set"), so the test waits for a real limit of two minutes.
- A standing cluster resumes its unfinished runs by itself. After `scancel`, the cancelled run would
  therefore take the next job's allocation, ahead of that job's own run. A job's first start now calls
  `cluster clear`.
