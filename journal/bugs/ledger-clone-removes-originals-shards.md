# A block-level clone of a ledger removes its original's amplitudes

State: partly fixed

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** Both own the same files in a shard folder that they share.

**Cause.** A clone has all that its original has, so it cannot be told from an original that was restarted.

**Fix.** The leader notes the number of its lease's entry in the shard folder at each heartbeat. A ledger that is behind that note draws a new token, and keeps it.
That protects an original that runs, or has run since the cloning. The lock of 0.3.0 protected only the first, and [kept the mount busy](leader-idle-node-keeps-shard-mount-busy.md).

If the original has not run since, the clone reads exactly the bytes that the restarted original would read, on its disk and in the shard folder. So any rule treats both alike, and one that spares the files
would make every restart leave its saved states for good. A leader that cannot reach the shard folder neither writes nor reads the note.
An independent test then showed that such a clone removes the amplitudes of an original that has run since. The agents would have to carry the note, and that was not built. Taking a missing note for a clone would leave every saved state of such a cluster behind.

**Test.** `tests/cluster/test_clones.py`, whose case of a coordinator without the mount is expected to fail. `tests/storage/etcd/test_traceless_faults.py::test_a_clone_does_not_own_the_shard_files_of_an_original_that_has_not_run_since` is expected to fail.
