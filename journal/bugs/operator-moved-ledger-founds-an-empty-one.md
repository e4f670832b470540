# Nodes founded an empty ledger at a moved ledger's new path

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A ledger folder was moved to a disk that was not mounted at the next start. The same nodes began an empty ledger in the mount point.

**Cause.** A coordinator ignored its mark if the path had changed, and the alarm leaves another ledger to that mark. A `mount` that named the old disk was skipped.

**Fix.** A mark from another path or prefix counts if the node has witnessed this cluster's runs. A `mount` that is not above the folder allows no founding.

**Test.** `test_a_coordinator_finds_its_ledger_at_a_new_path_or_begins_none` in `tests/cluster/test_shared_ledger.py`
