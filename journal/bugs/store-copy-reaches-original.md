# Commands and nodes for a store's copy reached the original

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** `delete` with a backup's cluster file removed the live run of 20 steps. Nodes for the copy joined the original's leader, and saved its amplitudes into the copy.

**Cause.** The copied lease names the original's addresses, and only the secret was checked. `cluster down` also knew this machine's nodes by the secret alone.

**Fix.** Both ends [compare the lease's holder and entry](../store-identity.md). A node's lock file names its store's location too.

**Test.** `test_nothing_that_is_meant_for_a_copy_reaches_the_original` in `tests/cluster/test_store_identity.py`
