# `--offline` showed an old copy as if it were the ledger

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** On a coordinator that had left at step 10, `status` and `export` gave that step as the finished run,
though 30 were confirmed.

**Cause.** Nothing asked whether the copy was complete. etcd also dropped the last entries, whose commit it had not yet
recorded.

**Fix.** One copy cannot know what came after it. Unless all members' files are there and no node beside them has seen
more, the commands give what there is, say so and exit 1. Python logs a warning and sets `client.doubt`. A complete copy
is read to its last entry. The cost: on separate machines, `--offline` exits 1 even after a clean end.

**Test.** `tests/cluster/test_backups.py::test_an_offline_copy_that_may_be_behind_gives_what_it_has_and_fails`,
`tests/cluster/test_backups.py::test_offline_reads_its_own_clusters_member_to_the_last_step`.
