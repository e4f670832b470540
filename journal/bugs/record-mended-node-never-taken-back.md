# A node that was left out for a limit was never taken back once mended

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** After a restart without `ulimit -f` it stayed idle, and the run kept one of its two ranks.

**Cause.** The room that a job had at launch counted the limited node, so its return added nothing.

**Fix.** That room now holds only the machines that the sizing could use.

**Test.** `tests/cluster/test_growth.py::test_a_node_that_met_a_limit_is_taken_back_when_it_is_started_without`
