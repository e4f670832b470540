# Nodes that differed in `saves_on_nodes` confirmed saves without a copy

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The leader's file had the amplitudes in the store, and the workers' on their own disks. Each shard lay only on its writer, and `verify` called it missing.

**Cause.** The leader decides on copies by its own file, and ranks choose the folder by theirs. Nothing compared them.

**Fix.** The leader's welcome says whether its amplitudes are in a shared place. A node whose file differs refuses it, and logs why. That also covers a `shard_folder` that only some files have.

**Test.** `test_a_node_that_would_save_elsewhere_does_not_join` in `tests/cluster/test_store_identity.py`
