# `cluster import` drained the nodes of the running cluster

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Machines with the names of a retired cluster's were drained, and the run was refused.

**Cause.** The old lease became the base of the new one if it knew of more drains.

**Fix.** The command takes only the queue and the term. The nodes' own folders still bring their drains, which are about the same machines.

**Test.** `tests/storage/etcd/test_importing.py::test_the_command_takes_no_drains_from_the_old_cluster`.
