# A backup by hard links kept standbys from taking over

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After `cp -al` or `chmod -R` of the ledger folder, no standby led when the leader died.

**Cause.** The notes that prove sharing are named by a change time, which those commands move, and were written only
once.

**Fix.** Each heartbeat a coordinator looks for its notes, and proves the sharing again if they are gone. The change
time stays, since it is what tells a copy. An etcd member's files still count as restored after such a command: it joins
anew at its next start, and keeps the old files.

**Test.** `tests/cluster/test_own_files.py::test_a_standby_takes_over_after_a_backup_by_hard_links`.
