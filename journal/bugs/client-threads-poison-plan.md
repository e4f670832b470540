# An energy and a gradient asked at once broke that problem's gradients for good

State: fixed

**Found by** independent testing of the client, by a model.

**How it showed.** Two threads evaluated one large problem, one with a gradient. That gradient and all later ones ended in an internal error.

**Cause.** The session had one slot for its plan. The energy's thread overwrote it while the other waited for the leader, which then cached the plan with one vector under the hash of the plan with two.

**Fix.** Each request keeps the plan and hash that it began with, and the two plans have a slot each.

**Test.** `tests/api/test_shared_connections.py::test_a_call_that_overtakes_another_threads_planning_gets_its_own_answer`. The script that found it is a race and can pass by luck, so this test forces the order.
