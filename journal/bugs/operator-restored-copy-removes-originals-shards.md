# A restored copy of a cluster removes the original's amplitudes from a common shard folder

State: partly fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Cluster B was a trial restore of A's ledger, with the same shard folder. When B extended a run, the files that A's manifest names were removed. No step is lost, and `verify --repair` on A computes them again.

**Cause.** Attempts are told apart by the run's identity, which a copy shares.

**Fix.** In a shared shard folder an attempt's name carries its cluster's mark, and each cluster leaves a file under that mark.
Another cluster's attempts stay until an operator removes its file, which the log names. Attempts of earlier releases have no mark,
and stay while any other cluster has such a file. A mark changes with the coordinators, as in every SLURM job, so the file says
where the ledger is, and a cluster still tidies what it wrote under an earlier mark.

At first only a lock on that file counted, so that a real move would leave nothing behind. That removed the files of an original
that was down. No copy can tell that from a move, so one of the two must pay, and it is now the move: its old states stay until the
operator's word. Nothing changes on a step's path.

Two cases are left, and in both the copy sees just what the original itself would see. One is an original that has only ever run
an earlier release, and so has left no file. Sparing those attempts would make `delete` leave the states of every upgraded cluster.
The other is a clone of the disk, with the ledger at the same path and inode, while the original is down. That is the next SLURM
job. The original, for its part, removes the files that the copy inherited once it no longer needs them, as it does those of any backup.

**Test.** In `tests/cluster/test_lost_files.py`, the tests `test_a_restored_copy_spares_*`, `test_a_ledger_that_was_moved_removes_its_old_files_once_it_is_told` and
`test_a_ledger_with_other_coordinators_removes_its_old_files`. That of an original which was never upgraded is an expected failure.
