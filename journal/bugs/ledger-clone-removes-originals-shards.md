# A block-level clone of a ledger removes its original's amplitudes

State: partly fixed

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** Both own the same files in a shard folder that they share.

**Cause.** A clone has all that its original has, so it cannot be told from an original that was restarted.

**Fix.** The leader notes the number of its lease's entry in the shard folder at each heartbeat. A ledger that is behind that note draws a new token, and keeps it.
That protects an original that runs, or has run since the cloning. The lock of 0.3.0 protected only the first, and [kept the mount busy](leader-idle-node-keeps-shard-mount-busy.md).

If the original has not run since, the clone reads exactly the bytes that the restarted original would read, on its disk and in the shard folder. So any rule treats both alike, and one that spares the files
would make every restart leave its saved states for good.

An independent test then showed that a clone whose leader lacks the mount removed the amplitudes of an original that had run since. At each heartbeat one worker now keeps the note too, and every node reads it before it removes a file.
A note names its leader and is compared with the lease as that leader inherited it, since a clone's lease may pass the note before a worker joins. Taking a missing note for a clone would have left every saved state of such a cluster behind.
An independent test showed one more gap in 0.4.1: a clone that no node with the mount joined until it had been led for longer than its original ran, and had then changed its leader.
The ledger now keeps its last 64 terms, and a note must be by the leader that wrote that entry of this ledger's lease. A leader stores its term and then renews its lease before it leaves a note, so no successor can have missed it.
Storing the term before the election would also have stored the losers, which then claim entries that they never wrote.

An independent attempt, by a model, killed or paused six leaders in a row, and none took its ledger for a clone. It made no real clone.

**Test.** `tests/cluster/test_clones.py`. `tests/storage/etcd/test_traceless_faults.py::test_a_clone_does_not_own_the_shard_files_of_an_original_that_has_not_run_since` is expected to fail.
