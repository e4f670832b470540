# A full disk was kept full by qshard's own uncommitted shard files

State: partly fixed

**Found by** independent testing of exchange and saving, by a model.

**How it showed.** A state just fitted on the disk, and its entry did not. All retries failed, and so did `resume --save-state never`.

**Cause.** Files were pruned only after a write to the ledger, which needed the room that they held.

**Fix.** If an epoch cannot begin for lack of room, the job first removes the attempts of its own last epoch that no entry names, and those of older epochs. The attempts of another coordinator's current epoch stay: it may be only paused, and cannot be fenced without a write. So a coordinator that is killed between such a save and its commit can still leave the disk full. That is a wait for safety: the error names the full disk, and room for one entry ends it.

**Test.** `tests/cluster/test_moved_runs.py::test_a_disk_that_is_full_or_partly_forbidden`, whose case of a lost leader (K144) is expected to fail
