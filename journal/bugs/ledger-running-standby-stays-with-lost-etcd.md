# Coordinators that run while a site's etcd is restored wait for the old one

State: fixed

**Found by** an independent attempt to break our fixes, by a model.

**How it showed.** Removing `ledger-mark` did not end the wait. Restarting their nodes did, within 3 s.

**Cause.** A client stays with the etcd that it first reached, so that it never reads a restored copy. A standby has no reason to end, and so keeps its client.

**Fix.** A coordinator whose mark has gone ends, and its successor tries the endpoints afresh.

**Test.** `tests/storage/etcd/test_identity.py::test_a_running_coordinator_takes_a_restored_etcd_once_its_mark_is_removed`.
