# `cluster down` ended another cluster's node

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Two clusters shared a data folder, and `cluster down` of one ended both.

**Cause.** Every process named in a lock file there was signalled.

**Fix.** A lock file carries a fingerprint of the secret, and `up` and `down` count only their own nodes.

**Test.** `tests/cluster/test_own_files.py::test_cluster_down_ends_no_other_cluster_and_says_when_it_has_failed`.
