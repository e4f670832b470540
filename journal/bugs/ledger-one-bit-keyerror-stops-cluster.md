# One flipped bit on one member made every read fail with a KeyError

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** The bit was in the tag of a record's key, so etcd answered with a pair that had no key. Every coordinator
crashed on it.

**Cause.** The vote, the ledger and the audit all took that field for granted, though the gateway leaves out whatever is
empty.

**Fix.** A missing key is an empty one, so the member is outvoted like any other that differs. An audit moves on by the
highest key of a page, and a lone member, which has nobody to compare with, reads no pages.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_a_record_that_has_lost_its_key_is_outvoted`.
