# A member that was rolled back to when it was alone passed for the quorum

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** etcd had grown from one member to three. The first one's disk was rolled back to before that, and it started while its peer port was cut.
It elected itself. When another node restarted, that one set its sound files aside and copied the old ledger, which lacked 100 confirmed steps.

**Cause.** A member restarted from its own disk without comparing the members listed there with the quorum's. Raft is safe only while any two majorities share a member.

**Fix.** Files whose members could make a majority beside one of the present members are not started: one against three, or three against five.
The member joins anew, and its files are kept. With no quorum running, the newest log gives the present number, up to that of the cluster file.
Without that limit, a power cut during a shrink from five to three, or a growth that was undone, made the cluster wait for an operator.
[A snapshot that holds the cluster file too](ledger-lone-snapshot-with-its-cluster-file-leads.md) is not covered.

**Cost.** A member that was away for the whole growth from three to five also joins anew, where it used to catch up.

**Test.** `tests/storage/etcd/test_identity.py::test_a_member_that_is_rolled_back_to_when_it_was_alone_never_starts_from_that`.
