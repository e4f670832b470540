# A block-level clone of a ledger removes its original's amplitudes

State: open

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** Both own the same files in a shard folder that they share.

**Cause.** A clone has all that its original has, so it cannot be told from an original that was restarted.

**Fix.** None was tried. A lock would protect only an original that is running, and the one of 0.3.0 [kept the mount busy](leader-idle-node-keeps-shard-mount-busy.md).

**Test.** `tests/storage/etcd/test_traceless_faults.py::test_a_clone_does_not_own_the_shard_files_of_its_original`, which is expected to fail.
