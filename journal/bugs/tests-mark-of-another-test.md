# A test of a site's etcd failed if it ran after a later one

State: fixed

**Found by** running the tests that share an etcd in reverse order, by a model.

**How it showed.** `test_a_sites_etcd_is_told_from_another` found two marks where it expects one.

**Cause.** The last test of its file leaves a mark in the same etcd. A worker that takes over another's tests may run them in that order.

**Fix.** It keeps its ledgers under a prefix of its own. It passes in both orders.

**Test.** That one, in `tests/storage/etcd/test_identity.py`.
