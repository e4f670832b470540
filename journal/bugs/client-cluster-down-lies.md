# `cluster down` reported success when the cluster had refused it

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** With an outdated secret it printed that the cluster was down, and everything went on.

**Cause.** Every error of a connection was suppressed.

**Fix.** Only a closed port counts as down. A refusal gives exit code 2. A coordinator that is silent three times gives
exit code 1, after the others were ended.

**Test.** `tests/cluster/test_own_files.py::test_cluster_down_ends_no_other_cluster_and_says_when_it_has_failed`.
