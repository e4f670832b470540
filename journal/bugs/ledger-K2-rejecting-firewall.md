# A firewall that rejects packets made a running etcd member look stopped

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A member behind a rejecting firewall let a rolled-back one start with it, while the third still ran.
20 of 30 confirmed steps were gone.

**Cause.** A refused connection counted as proof that a member had committed nothing since.

**Fix.** That inference is deleted. The cost is that of [never starting without a
member](ledger-K1-rollback-unnoticed.md).

**Test.** `tests/cluster/test_rollback.py::test_a_closed_port_does_not_let_a_member_back_in`. It replaces the test that
demanded the opposite.
