# On a full disk, `delete` could not remove the run that filled it

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `delete` waited and exited 1, with the ledger and the shard files on one full disk.

**Cause.** The deletion is written to the ledger before any file is removed.

**Fix.** If that write finds the disk full, the amplitudes of the resting run go first, and the client's repeat deletes it. The order names the run's present epoch, so a late one spares the files of a later `resume`. With several coordinators nobody can lead on a full disk, and the manual says what to remove.
A later test put the ledger on a disk of its own, where that freed nothing. The run's second copies now go too, also if it is damaged. Letting the lease give up its own copies was rejected, since a new leader needs that room.

**Test.** `tests/cluster/test_moved_runs.py::test_a_disk_that_is_full_or_partly_forbidden`
