# A test's clone kept a node that had followed the original

State: fixed

**Found by** CI, in `tests/cluster/test_clones.py::test_only_the_original_removes_its_shard_files`.

**How it showed.** The clone refused to lead: "Nodes or clients have seen later entries than the ledger here holds".

**Cause.** The test let the original run on, killed it, and put the clone in its place, beside the same node's folder. If the node had recorded a later position before the kill, it rightly took the clone for a rollback. Usually the kill came first.

**Fix.** The test waits for that record, with which it failed in the same way, and then removes it for the clone. No assertion changed.

**Test.** That one.
