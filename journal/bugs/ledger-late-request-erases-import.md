# A late request erased runs during a cold start

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A delay of 1.6 s between members during a plain restart cost 5 of 12 runs. The old folders were removed, and the ledger was called healthy.

**Cause.** The copy began with "if `/copying` exists, delete everything and put my token". Its first try landed after its retry, and deleted the copy's own batches. Nothing was compared afterwards.

**Fix.** A generation gets one copy, which deletes nothing. Each import is [read back](../ledger-import.md#reading-an-import-back), and its folders stay for one more generation.
Our first check made a damaged run wait for a missing member that could have had no better copy. An existing test showed that.

**Test.** `tests/storage/etcd/test_late_requests.py`, `tests/storage/etcd/test_read_back.py`.
