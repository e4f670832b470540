# The manual said that a connected worker follows other coordinators

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A worker that was not restarted after a change of coordinators refused the new leader.

**Cause.** Only clients have that exception. A node's record may be as old as a snapshot, so it [shows nothing](../ledger-alarm.md).

**Fix.** The manual says so. The behaviour is unchanged.

**Test.** None, since only a sentence changed.
