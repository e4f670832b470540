# A restored copy of a cluster removes the original's amplitudes from a common shard folder

State: open

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Cluster B was a trial restore of A's ledger, with the same shard folder. When B extended a run, the files that A's manifest names were removed. No step is lost, and `verify --repair` on A computes them again.

**Cause.** Attempts are told apart by the run's identity, which a copy shares.

**Fix.** None. A copy cannot be told from a ledger that was moved. Marking attempts with the ledger's place would spare A's files, but after every real restore it would leave a whole state, up to terabytes, that nothing removes. It would also not stop A from removing the files that B inherited. That was reasoned, not built. Give a copy a shard folder of its own.

**Test.** `tests/storage/test_shard_files.py::test_a_copy_of_a_ledger_spares_the_original_s_files_in_a_common_shard_folder`, an expected failure.
