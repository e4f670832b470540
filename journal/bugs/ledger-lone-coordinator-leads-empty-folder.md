# A lone coordinator confirmed steps on an empty mount point

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** While the ledger's file system was away, the coordinator made a new ledger in its place, and the
steps confirmed there vanished with the mount's return. A lone etcd member also started from an old copy in silence.

**Cause.** The proof of sharing was skipped for one coordinator, and so were the witnesses for one member.

**Fix.** Each coordinator leaves a mark in the ledger folder, keeps its name in the node's folder, and leads nothing at
that path that lacks it. A lone member decides like any other. Starting afresh at the same path needs `ledger-mark`
removed.

**Test.** `tests/cluster/test_own_files.py::test_a_lone_coordinator_does_not_lead_an_empty_mount_point`,
`tests/storage/etcd/test_identity.py::test_a_lone_member_does_not_start_behind_what_its_node_saw`.
