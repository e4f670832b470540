# A cold start after a deletion copied every folder

State: fixed

**Found by** a model that timed cold starts before and after [the check of the applied index](ledger-lone-member-skips-entries.md). No release had this bug.

**How it showed.** If the last write was a deletion, each member copied its files to `TMPDIR` and ran an etcd on them. With three members and a small ledger, two starts took
2.9 and 4.1 s of processor time, against 1.4 and 2.1 s. It also needed room, just after an operator may have deleted runs for lack of it.

**Cause.** The index was believed only up to the entry that wrote the last value.

**Fix.** It is also believed for the transactions right after that entry, if they can store no value. A flipped index could skip these, which leaves only keys that nothing points to.

**Test.** `test_a_folder_that_ends_with_a_deletion_is_read_without_a_copy`.

**What the check still costs.** It reads each log a second time. Opening a folder with a log of 30 MiB takes 0.31 s of processor time, against 0.16 s without it.
