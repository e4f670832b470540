# A ledger from a damaged folder serves until a sound one has mended it

State: partly fixed

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** After `sole-survivor` on a damaged folder, steps, plans or runs are missing until a few seconds after a sound member has returned.

**Cause.** The sound copy is away, and its folder is read only once its member has been compared with the others.

**Fix.** A returning member gives the ledger its runs before it joins. That records nothing, so it is like an import that was interrupted, and the usual one follows.

No fix is possible for the time in which the sound copy is away. No disk that is present has those steps, and a flipped key can hide a run without trace. The cluster can only wait, which it does until
an operator's `sole-survivor` tells it not to. The other members also keep serving while the returning folder is read.

**Test.** `tests/storage/etcd/test_returning_copies.py::test_a_run_is_back_as_soon_as_the_member_that_has_it_serves`. `test_a_run_is_served_while_its_only_sound_copy_is_away` is expected to fail.
