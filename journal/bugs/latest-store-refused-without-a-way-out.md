# The latest copy of a store was refused with advice to put it there

State: fixed

**Found by** an independent attempt (by a model) to break the store, before any release had one.

**How it showed.** New machines led an old copy of a store for half a second, until an older node objected. With the latest copy back in place, the cluster went on waiting, and said to put the latest copy in place or discard steps.

**Cause.** The new machines had become witnesses of the old copy. A witness knows positions, so it cannot tell whether any step was made there.

**Fix.** The refusal stays, since steps may have been. The message and the manual now say that `sole-survivor` takes nothing from the copy that is in place.

**Test.** `tests/cluster/test_store.py::test_a_witness_of_the_older_copy_says_how_to_go_on_with_the_latest`
