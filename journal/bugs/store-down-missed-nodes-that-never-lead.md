# `cluster down` missed nodes that never lead

State: fixed

**Found by** an independent attempt (by a model) to break the store, before any release had one.

**How it showed.** With the leader lost and only nodes with `--coordinator -1` left, the command reported success while they ran on.

**Cause.** Only a leader could pass the order on, and a lease that stood still was taken to mean that no node ran.

**Fix.** The command leaves its order in the store, which such nodes read anyway.

**Test.** `tests/cluster/test_store.py::test_down_ends_nodes_of_which_none_may_lead_but_none_that_starts_later`
