# A flipped key brought a deleted run back under a new name

State: fixed

**Found by** the random histories with damage, at seed 5077.

**How it showed.** After a cold start of three members there was a damaged run `b.run-0000000000000001`.

**Cause.** On one member, a `/` in the key of a removed entry had become a `.`, so the record of its removal no longer matched it. The read-back took it for a run of that name, and looked for its deletion only there.

**Fix.** For a name that a copy does not list, a deletion under any name counts.

**Test.** `tests/storage/etcd/test_read_back.py::test_an_entry_whose_key_has_a_flipped_name_becomes_no_run`.
