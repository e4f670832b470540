# A forked child ended its parent's offline connection

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** After a child had exited, the parent's reads waited 30 s and failed.

**Cause.** The finalizers that end the temporary etcd and remove its folder also ran in the child.

**Fix.** Only the process that started it ends it, and a child opens connections of its own.

**Test.** `tests/cluster/test_backups.py::test_an_offline_copy_that_may_be_behind_gives_what_it_has_and_fails`.
