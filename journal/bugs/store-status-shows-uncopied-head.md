# In a bucket, `status` showed a step that only the head had

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** `status` was asked between a commit's two writes. The leader died, the head was damaged, and the step that had been shown was gone.

**Cause.** Only the writer waited for the head's copy.

**Fix.** Readers leave that entry out. To a writer it is a write that lands late, which every writer already allows for: it is fenced, copies the entry, and reads again. The tally tells a copy that was put back from one that is yet to be written.

**Test.** `test_an_entry_is_shown_only_once_its_copy_has_it` in `tests/storage/test_store_tallies.py`
