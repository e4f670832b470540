# A test expected two damaging machines to be set aside together

State: fixed

**Found by** a full test run: `test_two_machines_that_damage_unseen_are_found_if_the_job_needs_half_of_all` saw only one of them.

**Cause.** The search blamed both at once, so the test stopped at the notice of the second by name. Ranks now [name a machine](../naming-the-machine.md) as soon as they have seen it twice. In ten of ten runs they named that one first and the other next, after nine failed attempts in all.

**Fix.** The test waits for two such notices in either order, and then for 20 steps. Exactly those two machines must be blamed, and the bits must still match.

**Test.** That one, in `tests/cluster/test_standing.py`.
