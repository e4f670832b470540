# A new member never joined a large ledger while runs trained

State: fixed

**Found by** independent testing of the ledger's fixes, by a model.

**How it showed.** With 250 MiB in the ledger and three runs training, a replaced member had not joined after two
minutes.

**Cause.** The new comparison of databases began again at the first key whenever a compaction spoiled a page.

**Fix.** Only that page is read again, with half as many keys. Joining still takes one reading of the whole ledger.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_a_comparison_ends_though_every_long_page_meets_a_compaction`
