# Restarted coordinators led a snapshot of a site's etcd

State: fixed

**Found by** independent testing of the ledger's fixes, by a model.

**How it showed.** One endpoint led to a restored snapshot. Coordinators that restarted while the real etcd was away led
it, and confirmed steps there.

**Cause.** The cluster ID was kept only in memory, and only ledger folders were marked.

**Fix.** A site's etcd is marked too, and the node's record holds its cluster ID. A coordinator that has reached another
waits, and starts anew every `ledger_s` to try the endpoints again. Moving to another etcd on purpose needs
`ledger-mark` removed.

**Test.** `tests/storage/etcd/test_identity.py::test_a_sites_etcd_is_told_from_another`
