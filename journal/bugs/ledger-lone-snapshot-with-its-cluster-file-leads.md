# A machine that returns from a snapshot of its lone time, with its cluster file, leads beside the real cluster

State: fixed

**Found by** an independent attempt to break [our fix](ledger-rolled-back-lone-member-takes-over.md), by a model.

**How it showed.** etcd had grown from one member to three, and the cluster had no worker. The first machine went back to a snapshot from before that, and led its old ledger.
A client with the present file took it for the leader, found a run missing, and had 30 steps of another confirmed. Those went to `etcd/superseded` when the machine rejoined.

**Cause.** With one coordinator in its file, the member asks nobody. Only a worker's record holds it back. Clients do not compare the leader's list of coordinators with their own.

**Fix.** Such a member cannot be told from a sound cluster of one, so it may serve. It does so in [a generation of its own](../ledger-generations.md), which is imported when the machine rejoins.
Clients and workers refuse a leader that lists other coordinators.

In 0.3.0, coordinators passed on the members' positions, and a member that was alone in its file waited if it heard of later ones.
A first version of that [passed over members without a quorum](ledger-lone-snapshot-displaced-the-grown-ledger.md), and none helped if no coordinator reached it in time.

**Test.** `tests/storage/etcd/test_old_folders.py::test_a_snapshot_that_leads_alone_with_its_old_cluster_file_costs_no_step`, and
`tests/cluster/test_reboots.py::test_new_workers_and_clients_refuse_a_leader_with_the_file_of_its_lone_time`.
