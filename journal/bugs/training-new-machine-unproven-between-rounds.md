# A machine that joined as a round of ADAPT-VQE began took a step unproven

State: fixed

**Found by** a review of the leader, by a model.

**How it showed.** By reading. A run whose last digest had been forged was resumed just after it had grown, and went on without a word. A faulty processor or another release would have passed alike.

**Cause.** A new machine must reproduce the last committed digest, but the new round's plan rounds differently, so the check was skipped.

**Fix.** The ledger still holds the last round's plan. The ranks are started with that, in the same number so that the same machines take part, and then again with the new plan. This costs two launches, and only if a machine is new at that moment. If the second launch gets another machine that the first did not, that one makes a detour of its own. A machine that its own detour leaves out is not tried again in that round, since that could go on for ever.

**Test.** `tests/cluster/test_damaged_memory.py::test_a_machine_that_comes_as_a_round_begins_must_reproduce_the_last_round` and `test_a_machine_that_joins_as_a_round_begins_computes_with_the_last_plan_first`
