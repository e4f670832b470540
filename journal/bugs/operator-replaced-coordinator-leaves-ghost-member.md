# A replaced host stayed a member of etcd, so one more loss stopped the ledger

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After a host was replaced in the cluster file, the status said 3 of 3, but etcd had four members. The
next loss left no majority, and nothing brought it back.

**Cause.** Only the member at the newcomer's own address was removed, and majorities were counted in the file.

**Fix.** With a quorum, members that the file lacks are removed, before any is added. Each disk records etcd's list, and
a start counts majorities of that. The guide says how to replace a host. Moving most members at once is refused with the
cause, since etcd keeps its stored addresses.

**Test.** `tests/storage/etcd/test_identity.py::test_etcds_members_follow_the_cluster_file`,
`tests/storage/etcd/test_identity.py::test_a_lone_member_may_move`.
