# A coordinator led a restored copy of a site's etcd

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Pointed at a snapshot that was restored elsewhere, one coordinator led at once and showed 10 of 20
steps.

**Cause.** A site's etcd had no fingerprint, so the notes that prove sharing held in any copy.

**Fix.** The fingerprint is etcd's cluster ID, and a client refuses answers from another than it first reached. After
the upgrade, a majority of the coordinators must run once. A snapshot restored under the same names and addresses keeps
its ID.

**Test.** `tests/storage/etcd/test_identity.py::test_a_sites_etcd_is_told_from_another`.
