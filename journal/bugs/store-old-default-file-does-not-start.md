# The default cluster file of 0.5.0 began no ledger

State: fixed

**Found by** independent testing of the store's fixes, by a model.

**How it showed.** After 0.5.0's plain `cluster init`, a first `cluster up` waited for 90 s and failed, since the file names no `mount`.

**Cause.** The [fix of K204](known-K204-empty-disks-found-a-ledger.md) asks for a permit wherever that line is missing, and 0.5.0 wrote it only for a `--ledger-folder` on a mounted disk.

**Fix.** The default folder lies beside the file that has just been read, so its disk is there. It gets `mount = "/"`, as `cluster init` now writes. A copy of the file in another place still needs the permit, and so does an unused `--ledger-folder` on the root disk, which looks like a failed mount.

**Test.** `test_the_default_file_of_an_earlier_release_begins_the_ledger_beside_it` in `tests/cluster/test_shared_ledger.py`
