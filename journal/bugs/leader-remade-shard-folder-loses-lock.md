# After a purge of its shard folder, a cluster never took its lock again

State: fixed

**Found by** independent testing of the changes to the leader, by a model.

**How it showed.** A restored copy then removed the amplitudes that it stored afterwards.

**Cause.** The lock was taken once.

**Fix.** Every `silence_s` a node looks whether the path still names its file, and locks it anew if not.

**Test.** None is left: [owner tokens](../shard-owner.md) have replaced the lock file.
