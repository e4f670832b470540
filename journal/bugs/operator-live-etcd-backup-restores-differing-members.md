# A backup of a running etcd cluster restored members that differed

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** One member's log was copied before its database. After the restore two coordinators led in one term,
and newly confirmed steps came and went.

**Cause.** etcd skips the entries that its database claims to have applied, and only the log was looked at.

**Fix.** The applied index is read from a restored database. If it is beyond every usable log, that member is not
started. Members also [compare their databases](ledger-damage-spreads-to-new-members.md). The cost: some such backups
need `sole-survivor`, or open only with `--offline`. The guide says to back up stopped nodes.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_a_lone_member_whose_files_are_unreadable_founds_no_empty_ledger`,
`tests/storage/etcd/test_damaged_members.py::test_a_log_counts_only_as_far_as_its_checksums_hold`,
`tests/cluster/test_backups.py::test_a_cluster_is_restored_from_a_backup`.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
