# A `--replan` that was refused for memory was stored anyway

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After the refusal, a plain `resume` was refused too, and no command could bring the old plan back.

**Cause.** The leader stored the new plan when it accepted the request, and sized the job afterwards.

**Fix.** It first sizes the new plan for the whole cluster, and refuses before any write. A run that is training goes on undisturbed. Independent testing of the fix found that one node's `ulimit` then failed every replan, so a node that cannot place the plan is passed over.

**Test.** `tests/cluster/test_storage_option.py::test_a_new_plan_that_the_cluster_has_no_memory_for_is_not_stored`
