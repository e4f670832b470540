# A damaged plan of the round before ended a run that did not need it

State: fixed

**Found by** independent testing of the fixes to the ranks, by a model.

**How it showed.** An ADAPT-VQE run crashed as a round began, and a bit flipped in the last round's plan. `resume` failed, while `verify` found nothing. No release had this.

**Cause.** The [test of new machines](training-new-machine-unproven-between-rounds.md) read that plan, and let the error end the job.

**Fix.** The run names the damage and goes on without that test, since nothing is left to compare with. Later launches compare the digests of the new round.

**Test.** `tests/cluster/test_damaged_memory.py::test_a_round_begins_although_the_last_plan_is_lost`
