# A `--replan` that a process limit refused had replaced the run's plan

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Under `ulimit -v`, `resume --replan --storage full` exited 3, and the plain `resume`, which had worked, was then refused too.

**Cause.** A limit is met only when ranks start, which is after the new plan is committed.

**Fix.** A job that is refused before its first step with a new plan commits the old plan and options again. The history shows both changes. The find's script also demands that it shows none, which would need every limit to be foreseen; the test asks for the old plan's hash.

**Test.** `tests/cluster/test_storage_option.py::test_a_new_plan_that_meets_a_limit_gives_way_to_the_old_one`
