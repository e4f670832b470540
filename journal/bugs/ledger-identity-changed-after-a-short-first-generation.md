# A ledger got a new identity if its first generation ended within a second

State: fixed

**Found by** a test of `--offline` that failed once on a crowded machine. No release had this bug.

**How it showed.** A member and its restored backup were refused as different ledgers. No step was lost.

**Cause.** A new generation took its identity only from folders that were known to have served. A member notes that at its next look, and had been stopped before it.

**Fix.** Without such a folder, the identity comes from the others.

**Test.** `tests/storage/etcd/test_rejoin.py::test_a_ledger_keeps_its_identity_if_it_ends_before_a_member_has_seen_it_serve`.
