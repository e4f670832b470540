# An attempt to break the store's fixes

Independent testing, by a model, with real nodes on one machine and MinIO.

## Found

- [The default file of 0.5.0 began no ledger](bugs/store-old-default-file-does-not-start.md). Fixed.
- [Amplitudes that no run needed stopped the nodes](bugs/store-leftover-saves-stop-the-nodes.md). Fixed.
- [A shard folder that 0.5.0 never used takes no saves](bugs/store-unused-old-shard-folder-takes-no-saves.md). Open.

## Found sound

- Clusters that 0.5.0 made and used start, verify and train on: the default, a ledger folder with three coordinators, three members of etcd, a shard folder, a store in a folder, one in a bucket, and `saves_on_nodes`.
- So they do after a move of the store, the bucket's prefix, the ledger folder or the shard folder, after a change of the secret, and after a backup of 0.5.0 replaced a store in a folder. Copied over a bucket's later objects, such a backup is refused for the run that went back, with the remedy.
- A name was deleted and used again three times in a bucket. `saves_on_nodes` was changed both ways once the runs were deleted.
- An empty folder took the place of a store, and of a shard folder, for 1, 12 and 3 s during 600 steps. The energies equal those of an undisturbed run, and the last save is intact. A deletion during the shard folder's outage failed, and its files went afterwards.
- 43 scripts for earlier losses of data pass. Those that write their own cluster file cannot start a cluster as they are, since [K204's fix](bugs/known-K204-empty-disks-found-a-ledger.md). They were run as copies whose files say `needs_permit = false` or `mount = "/"`.

One of nine outages of a store left two entries in the empty folder, which were not identified. A rank looks for the label before it writes, so a mount that goes just then may get a save. In a shard folder's mount point, that save would also earn it the label. This was not forced.

## The changed set-ups of fault tests

| Set-up | Verdict |
| --- | --- |
| `support/clusters.py`, `support/etcd.py`, `histories/machines.py` | As strict. `needs_permit = false` and `mount = "/"` do what the former defaults did, and the label is what `cluster init` leaves |
| `test_lost_files.py` | As strict. Only the label's exact name is ignored, and each false disk is still a folder of its own |
| `test_clones.py` | As strict. The leaders still lack the folder |
| `test_shard_owner.py` | Stricter, since the old folder must now earn its label |
| `test_limits.py` | As strict. Only a method's name changed |
| `storage/conftest.py`, `test_bucket.py` | As strict. The faults aim at writes of the head and its copy, so no access to the label uses one up |
| `simulation/nodes.py` | As strict. Agents read the lease through the simulated bucket |
| Forced rare events in `test_seeds.py` | As strict. The first seeds still run unforced, and each event must now come twice |
| `simulation/ranks.py` and `checkpoints.py`, whose ranks write their saves | **Was weaker.** A file used to be missing before its commit. In 50 seeds that now happened never, and 24 saves vanished after theirs. The forced event "lost save" brings it back: 24 times in 25 seeds, and no promise is broken |
