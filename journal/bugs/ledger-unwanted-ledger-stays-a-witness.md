# A ledger that was founded by mistake went on stopping the real one

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Its `etcd/` was moved away as advised, and the cluster still waited for steps that never existed.

**Cause.** The node's `ledger.position` lies beside that folder.

**Fix.** A ledger that has never had a run gives no position, which covers workers and clients too. For one with runs, the advice names that file as well.

**Test.** `tests/cluster/test_alarm.py::test_a_ledger_that_never_had_a_run_is_not_held_against_another`.
