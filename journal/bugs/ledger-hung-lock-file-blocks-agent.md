# A lock file on a hung mount kept an agent from ending

State: fixed

**Found by** reading the ledger's fixes, by a model.

**How it showed.** With a stand-in for a file whose closing hangs, the agent's event loop stopped when it was told to end. We had
no real mount that hangs.

**Cause.** The shard folder's lock file was opened in a thread, but closed on the event loop. So it was when a purge had removed it.

**Fix.** One thread does everything with that file, and nothing waits for it.

**Test.** None is left: [owner tokens](../shard-owner.md) have replaced the lock file.
