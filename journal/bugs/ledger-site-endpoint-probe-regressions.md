# Asking every endpoint of a site's etcd chose a dead one, and met typing mistakes

State: fixed

**Found by** an independent attempt to break [our fix](ledger-first-endpoint-of-site-etcd-is-believed.md), by a model.

**How it showed.** After a restore, coordinators stayed with the one old member that still ran without a quorum, also once their marks were removed.
And a space in a spare endpoint, which had never been used, ended every coordinator with a traceback.

**Cause.** The probe needed no quorum. An address that `http.client` rejects raised an error that nothing caught.

**Fix.** Only an etcd with a quorum can be chosen. One without still counts against the others: our first try passed over it, and took a copy while the real etcd lacked a quorum.
An endpoint that is no address counts as one that does not answer.
A standby that ran before the restore stays with the lost etcd, as it did before, so the manual now says to restart the nodes.

**Test.** `tests/storage/etcd/test_identity.py::test_a_site_member_without_a_quorum_is_not_preferred_to_a_restored_etcd` and `tests/storage/etcd/test_site.py::test_a_mistyped_endpoint_is_passed_over`.
