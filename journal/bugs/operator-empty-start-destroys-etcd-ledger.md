# Coordinators that were once started on empty folders wiped the real disks

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Three coordinators started without their data folder served an empty ledger as healthy, though a
worker knew better. Each real member that returned was then emptied or grafted onto it.

**Cause.** Founding ignored the witnesses, every ledger looked alike, and a member's files were deleted unless they were
known to have diverged.

**Fix.** A founding draws an identity, which enters the peer certificates, etcd's cluster ID, each member's files and
each node's `ledger.position`. Nothing is founded while a witness is heard, and the coordinators listen for about three
heartbeats first. A member of another ledger waits. Old files are moved to `superseded`, `superseded.2` and so on. Only
blank files are deleted, and a newcomer's that came from a running quorum and never passed a comparison. The costs: some
3 s at each cold start, disk space until the operator removes the copies, and `sole-survivor` for a deliberate fresh
start. With no witness alive an empty start still looks like a first one, but harms nothing. Two ledgers that earlier
releases founded both have the empty identity.

**Test.** `tests/storage/etcd/test_identity.py::test_a_start_on_empty_folders_costs_the_real_disks_nothing`,
`tests/storage/etcd/test_identity.py::test_files_that_are_set_aside_are_never_overwritten`,
`tests/storage/etcd/test_rejoin.py::test_no_quorum_is_begun_until_the_nodes_are_heard_and_none_objects`.
