# A long run in a slow bucket ended every leader

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** With 330 pages and 0.15 s a request, each leader ended after 90 s with "an access to the ledger hangs".

**Cause.** Both copies of every page were read in turn, under one deadline that counted only the pages of steps.

**Fix.** The deadline begins anew with each object, and a bucket's pages are read 16 at a time.

**Test.** `test_an_access_to_many_objects_has_a_deadline_for_each` in `tests/storage/test_failures.py`, and `test_pages_in_a_bucket_are_read_side_by_side` there
