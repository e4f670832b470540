# One member that its peers could not reach kept the other two from a quorum

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** After a restart of all, the member that was chosen second had its peer port cut off. The third waited for
ever, and clients were not told why.

**Cause.** Two members that are behind the longest log must not run together, and nothing replaced the one that hung.

**Fix.** After `regroup_s` the waiting member proposes a new generation, whose certificates shut out the one that hangs. Each
generation that fails is followed by another choice beside the longest log. Merely stopping the second would have raced with
its restart. Members that run for 10 s without a quorum say so. If the longest log itself is cut off, the cluster waits.

**Test.** `tests/storage/etcd/test_member.py::test_a_member_that_no_peer_can_reach_holds_up_no_cold_start` and
`tests/storage/etcd/test_member.py::test_members_that_cannot_reach_each_other_say_so_and_go_on_when_they_can`. `test_every_interleaving.py` covers the new decision.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
