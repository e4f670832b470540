# Tests took a job server for the fork server when process ids wrapped round

State: fixed

**Found by** reading the tests for failures that come only now and then, by a model.

**How it showed.** With the ids made to wrap just after a node's start, in a namespace, `test_a_mended_folder_is_tried_again` and
`test_a_node_that_met_a_limit_is_taken_back_when_it_is_started_without` never ended. Where ids end at 32,768, the whole suite wraps them every few minutes.

**Cause.** `role` in `tests/support/clusters.py` promised the oldest process that runs a module, but took the one with the lowest id. A job server has the fork server's
command line and the same parent. So the limit was set on the wrong process, and no rank ever met it.

**Fix.** It compares the times at which they began.

**Test.** `tests/cluster/test_growth.py`, which passes with that wrap.
