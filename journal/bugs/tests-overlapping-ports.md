# Two tests could take a port of another test's cluster

State: fixed

**Found by** reading the tests for failures that come only now and then, by a model.

**How it showed.** It was not seen.

**Cause.** `cluster init` picks free ports below 16,384, and `test_a_standing_cluster` and `test_a_cluster_from_python_alone` let it. The other tests took theirs from 10,000 on,
and such a port is free while its server is down.

**Fix.** They take theirs from 16,384 on.

**Test.** None of its own. The range is in `tests/support/etcd.py`.
