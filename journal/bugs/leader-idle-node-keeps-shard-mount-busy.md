# A running node keeps its shard folder's file system from being unmounted

State: no promise broken

**Found by** independent testing of the changes to the leader, by a model.

**How it showed.** `umount` said that the target is busy, also on a drained node.

**Cause.** Each node holds a lock there, by which a restored copy knows that its original runs.

**Fix.** None: that is the price of the lock, and the changelog has the upgrade step. A file that is touched now and then would hold nothing open, but a ledger that was moved a moment ago would then leave its old state behind.

**Test.** None.
