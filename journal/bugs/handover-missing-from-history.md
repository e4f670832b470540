# A handover was missing from the history after a change of leader

State: fixed

**Found by** a model that compared what clients were told with `history --notices`. No release had the bug.

**Cause.** Notices wait for the run's next write, which in a long step is minutes away. The next leader adopted the ranks, and knew of no move.

**Fix.** The leader writes the notices before it lets the ranks go on, which is when they become adoptable. It waits for that write for one heartbeat at most, so a stalled ledger does not
hold the ranks. If that leader then dies too, the notice is still lost.
