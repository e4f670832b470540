# Empty disks began an empty ledger if the cluster file lacked a guard (K204)

State: fixed

**Found by** the project's own review, and shown again by independent testing of the store, by a model.

**How it showed.** With a file of 0.4.1, a replaced machine or a failed mount made the same `train` begin at step 1.

**Cause.** `needs_permit` and `mount` were off unless the file had them.

**Fix.** `needs_permit` is on unless the file turns it off. A ledger folder is begun only if the file names a `mount` above it, which `cluster init` now always writes, or with a permit. The first fix had no permit for folders. It stopped the manual's way of removing the line before the first start. A cluster that has its ledger needs no change. An older or hand-written file needs `cluster found` to begin a new one, and the waiting node says so.

**Test.** `test_a_file_of_an_earlier_release_asks_for_a_permit` and `test_a_file_that_names_no_mount_of_its_ledger_begins_none` in `tests/cluster/test_shared_ledger.py`

**Hand-written files.** The checks of earlier ledger bugs write their cluster files by hand, and now wait at their first start. With `needs_permit = false` or a `mount` added, an independent run of the 43 for lost data passed.
Taking a file without `version` for one that wants no guard would let them run as they are. That was tried and not kept, since it leaves this bug open for such files.
