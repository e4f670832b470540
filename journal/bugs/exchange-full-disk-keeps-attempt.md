# A full disk was kept full by qshard's own uncommitted shard files

State: fixed

**Found by** independent testing of exchange and saving, by a model.

**How it showed.** A state just fitted on the disk, and its entry did not. All retries failed, and so did `resume --save-state never`.

**Cause.** Files were pruned only after a write to the ledger, which needed the room that they held.

**Fix.** If an epoch cannot begin for lack of room, the job first removes the attempts of its own last epoch that no entry names, and those of older epochs.
Another coordinator may be only paused, so its attempts go only after a write has fenced it (K144). On a full disk a writer's first entry therefore takes the room of the older entries' second copies, and is stored once.
That alone failed, since a command needs a block for `live.toml` before it writes. It now makes room in the same way. Another program that keeps filling the disk can still take that room first.

**Test.** `tests/cluster/test_moved_runs.py::test_a_disk_that_is_full_or_partly_forbidden`.
