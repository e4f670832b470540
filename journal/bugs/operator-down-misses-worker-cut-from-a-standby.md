# `cluster down` left a worker running that only the first coordinator could not hear

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With one link cut, between a worker and a standby, the command said that the cluster was down, and the worker ran on.

**Cause.** The first coordinator ended the others' nodes before they had passed the order on. Release 4f6ec22 won that race by luck, and
our roll call, which waits to hear from every node, made it lose.

**Fix.** A node that is told to end by another's coordinator first tells its own, which passes the order on at once. If that one hangs,
the node ends up to `connect_s` later.

**Test.** `tests/cluster/test_own_files.py::test_a_coordinator_that_another_ends_tells_the_nodes_that_only_it_hears`
