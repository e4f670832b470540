# `verify` overlooked a plan that had lost its copy

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** It said "Intact", and `--repair` wrote nothing.

**Cause.** The excuse for runs that stored their problem and plan once held for all.

**Fix.** It holds for objects of formats 1 to 3.

**Test.** `tests/storage/test_directory.py::test_a_plan_that_has_lost_its_copy_is_named_and_mended`.
