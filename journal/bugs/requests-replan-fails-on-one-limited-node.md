# `resume --replan` failed every time if one node met a process limit

State: fixed

**Found by** independent testing of the changed handling of requests, by a model.

**How it showed.** It exited 1 with "Too many open files", though another node was sound. No release had this.

**Cause.** The trial placement of the new plan asked one node, and passed its failure to the client.

**Fix.** That node is left out of the trial, and another is asked.

**Test.** `tests/cluster/test_storage_option.py::test_a_node_that_cannot_place_a_new_plan_is_passed_over`
