# A run waited for room without a word

State: fixed

**Found by** an independent attempt (by a model) to break the store, before any release had one. The store was a tmpfs of 3 MiB, in which one save left too little for the next entry.

**How it showed.** The last notice said that steps are committed without amplitudes. No step and no notice followed in 80 s.

**Cause.** Only the first of the store's failures in a row is reported, and that had been the save's.

**Fix.** Going on without saves begins the count anew.

**Test.** `tests/cluster/test_store.py::test_a_run_says_so_if_the_ledger_has_no_room_either`
