# `cluster status --wait-for` outlasted its `--timeout` by minutes

State: fixed

**Found by** independent testing of the leader, by a model. No release had it.

**How it showed.** With `--timeout 12` it still waited after 67 s, when the cluster had ended meanwhile.

**Cause.** Every call had begun to wait `patience_s` for a silent cluster, and the timeout was read only between calls.

**Fix.** Its calls, and all those of `cluster drain --timeout`, give up at the timeout, or after 10 s if that is later. A first fix missed the two calls that order the drain, as independent testing of the operator's tools found.

**Test.** `tests/cluster/test_following.py::test_a_caller_with_a_timeout_of_its_own_does_not_wait_patience_s`, and `test_a_drain_keeps_to_its_timeout_while_no_coordinator_leads` beside it.
