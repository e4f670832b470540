# A ledger from a damaged folder serves until a sound one has mended it

State: open

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** After `sole-survivor` on a damaged folder, steps, plans or runs are missing until a few seconds after a sound member has returned.

**Cause.** The sound copy is away, and its folder is read only once its member has been compared with the others.

**Fix.** None was built. Mending first would shorten the time but not end it, since the others serve meanwhile. Refusing damaged runs misses one that a flipped key has hidden.

**Test.** `tests/storage/etcd/test_returning_copies.py::test_a_run_is_back_as_soon_as_the_member_that_has_it_serves`, which is expected to fail.
