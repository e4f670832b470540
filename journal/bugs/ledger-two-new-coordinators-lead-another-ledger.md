# Two replacement coordinators led another ledger than the third had

State: fixed

**Found by** reading [an earlier fix](ledger-replaced-coordinator-leads-wrong-site-etcd.md), by a model.

**How it showed.** Two new machines found the same wrong folder, and were a majority on it, though the old coordinator ran and had
the real one. A site's etcd takes the same path through the code.

**Cause.** A coordinator objected only if it too found the wrong ledger. With the right one it just said that it did not see the challenge.

**Fix.** One that still finds its mark objects to a challenger that has none, and the cluster waits. New coordinators that
hear from no old one still cannot tell a wrong ledger from a first start, which is why hosts are replaced one at a time.

**Test.** `tests/cluster/test_shared_ledger.py::test_two_new_machines_do_not_lead_another_ledger_than_the_old_one_has`.
