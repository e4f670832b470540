# A replaced host stayed a member of etcd, so one more loss stopped the ledger

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** After a host was replaced in the cluster file, the status said 3 of 3, but etcd had four members. The next
loss left no majority, and nothing brought it back.

**Cause.** Only the member at the newcomer's own address was removed, and majorities were counted in the file.

**Fix.** With a quorum, members that the file lacks are removed, before any is added. Each disk records etcd's list, and a
start counts majorities of that. The guide says how to replace a host. Moving most members at once is refused with the cause,
since etcd keeps its stored addresses. At first the ledger served before the removal. Now a member abstains from reads until
the old members are gone, and until the newcomers serve or `regroup_s` has passed, so a ledger that answers can lose a
member. Five coordinators shortened to three, with one killed after the first answer, had stopped the ledger in 1 of 6 runs,
whose logs were not kept. That did not recur in 14 more runs of the same code, and the gap was 0.02 to 0.1 s in six others.
It lasts 5 s or more if Raft drops each of several concurrent removals. So the gap is the likely cause of that run, and not a
proven one.

**Test.** `tests/storage/etcd/test_identity.py::test_etcds_members_follow_the_cluster_file`, `test_a_lone_member_may_move`,
`test_a_changed_cluster_serves_only_once_it_can_lose_a_member`, which holds the gap open, and
`test_a_newcomer_that_cannot_join_delays_the_others_only_for_a_while`.
