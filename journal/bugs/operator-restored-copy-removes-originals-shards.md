# A restored copy of a cluster removes the original's amplitudes from a common shard folder

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Cluster B was a trial restore of A's ledger, with the same shard folder. When B extended a run, the files that A's manifest names were removed. No step is lost, and `verify --repair` on A computes them again.

**Cause.** Attempts are told apart by the run's identity, which a copy shares.

**Fix.** In a shared shard folder an attempt's name carries [its owner's token](../shard-owner.md), and a cluster removes only its own attempts. That file has the two designs that failed first.
A block-level clone still sees just what the original would, which the promises state as a limit. The original, for its part, removes the files that the copy inherited once it no longer needs them, as it does those of any backup.

**Test.** `tests/cluster/test_shard_owner.py`.
