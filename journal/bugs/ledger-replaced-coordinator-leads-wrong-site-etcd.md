# A replacement coordinator led a ledger that the other two rejected

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A site's endpoint led to a restored snapshot, and one coordinator had an empty node folder. It led that
etcd, and `history` gave 10 of 20 steps with exit code 0.

**Cause.** A coordinator checked its mark only before it led. It still answered challenges from the wrong ledger, and wrote
notes there.

**Fix.** A coordinator that knew another ledger makes no challenge, and answers one with its objection. A coordinator without
a mark does not lead while it has heard one. The same holds for a ledger folder. To start afresh, `ledger-mark` must now go
from every running coordinator, as the guide already said.

**Test.** `tests/cluster/test_shared_ledger.py::test_new_machines_do_not_lead_a_ledger_that_an_old_one_rejects`.
`test_an_empty_mount_point_is_not_taken_for_the_ledger` now expects the objection first, and its earlier message once the
mark is removed.
