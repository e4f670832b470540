# A replaced host stayed a member of etcd, so one more loss stopped the ledger

State: partly fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** After a host was replaced in the cluster file, the status said 3 of 3, but etcd had four members. The
next loss left no majority, and nothing brought it back.

**Cause.** Only the member at the newcomer's own address was removed, and majorities were counted in the file.

**Fix.** With a quorum, members that the file lacks are removed, before any is added. Each disk records etcd's list, and
a start counts majorities of that. The guide says how to replace a host. Moving most members at once is refused with the
cause, since etcd keeps its stored addresses.

What is left: the ledger serves a moment before the old members are removed, and in that moment it cannot lose another. The
case of five coordinators shortened to three, with one killed straight after the first answer, stopped the ledger in 1 of 6
runs. That run's logs were not kept, so this moment is the likely cause and not a proven one. A test that holds it open shows
that it exists. No fix was tried.

**Test.** `tests/storage/etcd/test_identity.py::test_etcds_members_follow_the_cluster_file`,
`tests/storage/etcd/test_identity.py::test_a_lone_member_may_move`, and
`test_a_shortened_cluster_serves_only_once_it_can_lose_a_member`, which is expected to fail.
