# A test of reading a stopped member failed now and then on an empty snapshot

State: fixed

**Found by** CI, once, after the same test had passed in several full runs.

**How it showed.** `test_a_long_lived_member_is_read_from_its_database[snapshots]` raised "cannot mmap an empty file" while it flipped bits, before it called the product.

**Cause.** Its fixture makes etcd take a snapshot every 20 entries, and then kills it. A kill between creating a snapshot's file and writing it leaves an empty one.

**Fix.** The test damages every snapshot that has content, and demands that there is one. Its assertions are unchanged. The product was not at fault: it reads such a member whole.

**Test.** `tests/storage/etcd/test_offline_copy.py::test_a_member_that_was_killed_inside_a_snapshot_is_read_alike` puts the empty file there. With the old damage it fails as CI did.
