# A machine that returns from a snapshot of its lone time, with its cluster file, leads beside the real cluster

State: partly fixed

**Found by** an independent attempt to break [our fix](ledger-rolled-back-lone-member-takes-over.md), by a model.

**How it showed.** etcd had grown from one member to three, and the cluster had no worker. The first machine went back to a snapshot from before that, and led its old ledger.
A client with the present file took it for the leader, found a run missing, and had 30 steps of another confirmed. Those went to `etcd/superseded` when the machine rejoined.

**Cause.** With one coordinator in its file, the member asks nobody. Only a worker's record holds it back. Clients do not compare the leader's list of coordinators with their own.

**Fix.** Coordinators pass on the positions of the members, and a member that is alone in its file heeds them like a worker's record. It then waits.
A first version [passed over members without a quorum](ledger-lone-snapshot-displaced-the-grown-ledger.md). It still starts if no other coordinator reaches it then. Two of five that go back to a file of three are not covered either.

**Test.** `tests/storage/etcd/test_identity.py::test_a_lone_member_does_not_start_from_a_snapshot_that_has_its_cluster_file_too`. Its case with no coordinator in reach is expected to fail.
