# One flipped bit in a run's plan or problem ended its bit-identical life

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** With the plan damaged, `resume` asked for `--replan`. With the problem damaged, `export` failed.

**Cause.** Blobs were stored once, unlike entries and pages.

**Fix.** They are stored twice, `verify` names a bad copy, and a repair or `resume` writes it again. A lone copy is not called damage, since earlier releases wrote only one. It gets its second at the next `resume`. The cost is the space of one more problem and plan.

**Test.** `tests/storage/test_damage.py::test_one_bad_copy_of_the_problem_or_plan_loses_nothing`
