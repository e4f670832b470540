# A leader with notice left in the middle of another machine's handover

State: fixed

**Found by** the simulation, once any node could lead.

**How it showed.** An idle leader and a worker got notice half a second apart. The leader's node ended a heartbeat later, while the ranks were paused, and the step's work was lost.

**Cause.** Coordinators were asked to stay only for machines that had no spare.

**Fix.** They stay while any machine of a long step has notice. In a store only the leader does.

**Test.** `tests/simulation/test_store.py::test_an_idle_leader_with_notice_stays_until_another_machines_ranks_have_moved`
