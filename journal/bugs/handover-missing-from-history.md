# A handover was missing from the history after a change of leader

State: fixed

**Found by** a model that compared what clients were told with `history --notices`. No release had the bug.

**Cause.** Notices wait for the run's next write, which in a long step is minutes away. The next leader adopted the ranks, and knew of no move.

**Fix.** The leader writes the notices before it lets the ranks go on, which is when they become adoptable. It waits for that write for one heartbeat at most, so a stalled ledger does not
hold the ranks. If that leader then dies too (K162), the next one finds the ranks on other machines than the ledger names, and records the move.

**Test.** `test_a_handover_stays_in_the_history_when_the_leader_changes` and `test_a_handover_that_its_leader_could_not_write_is_recorded_once` in `tests/simulation/test_long_steps.py`.
