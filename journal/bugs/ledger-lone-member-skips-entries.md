# A flipped applied index made a lone member skip confirmed steps

State: fixed

**Found by** a model, which read the code, and another that then reproduced it.

**How it showed.** After a cold start, or a restart of etcd alone, the three steps that were only in the log were gone.

**Cause.** etcd skips the entries up to the index in its database, which has no checksum. A lone member has nobody to be compared with.

**Fix.** The index is set back to the entry that wrote the database's last value.

**Test.** `tests/storage/etcd/test_applied_index.py::test_a_lone_member_applies_its_log_whatever_its_index_claims`.
