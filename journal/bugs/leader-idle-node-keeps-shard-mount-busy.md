# A running node keeps its shard folder's file system from being unmounted

State: no promise broken

**Found by** independent testing of the changes to the leader, by a model.

**How it showed.** `umount` said that the target is busy, also on a drained node.

**Cause.** Each node holds a lock there, by which a restored copy knows that its original runs.

**Fix.** None: that is the price of the lock, and the changelog has the upgrade step. Without it, a clone of the ledger's disk would remove the files of its running original.

**Test.** None.
