# A simulation began again although its saved state was intact

State: partly fixed

**Found by** independent testing of ranks and their files, by a model.

**How it showed.** After one rank was killed on a cluster with a spare, the saved shards were called missing. With another `--ranks` that happened with no fault at all.

**Cause.** Without a shard folder a rank reads only its own node's disk, and ranks were placed and numbered without regard to their files.

**Fix.** A simulation's ranks now go back to the machines that saved them, in the same order, if those have room, and a machine that is just returning is waited for briefly. With another rank count, or when such a machine is busy, drained or lost, it still begins again, with the right answer. Ending that needs shard files to travel between nodes. A sector's new shard has parts of many old ones, so that would be a new protocol, with its own room on the disks and its own failures, to save only time. A shard folder avoids it.

**Test.** `tests/cluster/test_saved_stages.py`, whose last test is an expected failure.
