# One flipped bit in a position kept an intact cluster from starting

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A bit in the term of an old record, or in a worker's `ledger.position`, made all members wait for
entries that never existed.

**Cause.** Positions were believed without a checksum.

**Fix.** The log's checksums are verified. `ledger.position` has one, and says nothing if it fails. The generation is
stored twice with one, and files with no intact copy are left alone as another ledger's. The unchecked forms of earlier
releases are still read. A node that objects is named.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_no_flipped_bit_changes_what_a_witness_or_a_label_says`,
`tests/storage/etcd/test_damaged_members.py::test_no_confirmed_step_is_lost_or_hidden`.
