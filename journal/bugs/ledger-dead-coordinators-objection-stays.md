# A dead coordinator's objection kept a new one from leading the right ledger

State: fixed

**Found by** reading [an earlier fix](ledger-replaced-coordinator-leads-wrong-site-etcd.md), by a model.

**How it showed.** An old coordinator rejected an empty mount point, and died. When the mount was back, the new coordinator still
refused, and named a file to remove on the dead machine.

**Cause.** Only a later answer of the same coordinator ended its objection.

**Fix.** An objection holds for the ledger that it was made to, known by its fingerprint. For that one it must outlast its
coordinator, or a death would let the wrong ledger be led. The message says that restarting the new node overrules it.

**Test.** `tests/cluster/test_shared_ledger.py::test_a_dead_coordinator_s_objection_ends_with_the_ledger_that_it_rejected`.
