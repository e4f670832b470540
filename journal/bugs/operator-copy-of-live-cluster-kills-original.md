# `cluster down` of a copy ended the original

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** In a copy of a running cluster's folder, `cluster up` started nothing and `cluster down` ended the
original's nodes.

**Cause.** The copied lock file named a living process, and was believed.

**Fix.** The process must have that very path open. Comparing inodes would not do, since a backup may be a hard link.

**Test.** `tests/cluster/test_own_files.py::test_cluster_down_ends_no_other_cluster_and_says_when_it_has_failed`.
