# `verify` could call the discarded plan of a growing run damaged

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With one read delayed by 3 s, `verify` of a run that was training said that its plan was missing, and advised `--replan`.

**Cause.** An ADAPT-VQE run discards old plans, and `verify` read the plan some time after the entry that named it.

**Fix.** Faults of a plan are dropped if the run has another by the end of the check.

**Test.** `tests/storage/test_damage.py::test_a_plan_that_is_discarded_while_it_is_verified_is_no_damage`
