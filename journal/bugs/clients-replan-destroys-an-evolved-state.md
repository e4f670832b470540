# A refused replan destroyed an evolution's only state

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** The search that a finished evolution had started from was removed. `resume --replan` was refused for that, after it had removed the evolved state, which nothing could compute again. Even an identical plan did so.

**Cause.** The vectors were dropped with the new plan, and the start was first looked for afterwards.

**Fix.** The start is looked for before anything is written, and the evolution now has its own links to it. An identical plan keeps the vectors. Any other [sets them aside](clients-refused-replan-drops-saved-vectors.md), so a start that proves unreadable later costs nothing either.

**Test.** `test_the_same_plan_again_keeps_the_vectors` and `test_a_replan_may_be_killed_at_each_write` in `tests/cluster/test_replans.py`.
