# A restored copy of a cluster removes the original's amplitudes from a common shard folder

State: partly fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Cluster B was a trial restore of A's ledger, with the same shard folder. When B extended a run, the files that A's manifest names were removed. No step is lost, and `verify --repair` on A computes them again.

**Cause.** Attempts are told apart by the run's identity, which a copy shares.

**Fix.** In a shared shard folder an attempt's name carries its cluster's mark, and each node holds a lock on that mark's file. Attempts of another cluster stay while its lock is held. We first thought that no fix was possible, since a mark alone would leave a whole state behind after every real move; the lock tells a running original from one that has gone.

An original that is down cannot be told from a move by anything that the copy can see, and the attempts of earlier releases have no mark. Those are still removed. The original, for its part, removes the files that the copy inherited once it no longer needs them, as it does those of any backup. It costs one open file a node, and nothing on a step's path.

**Test.** `tests/cluster/test_lost_files.py::test_a_restored_copy_spares_the_files_of_its_running_original` and `::test_a_ledger_that_was_moved_removes_its_old_files`. `tests/storage/test_shard_files.py::test_a_copy_of_a_ledger_spares_the_files_of_an_original_that_is_down` is an expected failure.
