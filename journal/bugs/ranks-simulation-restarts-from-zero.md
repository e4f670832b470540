# A simulation began again although its saved state was intact

State: partly fixed

**Found by** independent testing of ranks and their files, by a model.

**How it showed.** After one rank was killed on a cluster with a spare, the saved shards were called missing. With another `--ranks` that happened with no fault at all.

**Cause.** Without a shard folder a rank reads only its own node's disk, and ranks were placed and numbered without regard to their files.

**Fix.** A simulation's ranks now go back to the machines that saved them, in the same order, if those have room, and a machine that is just returning is waited for briefly.

That left every other rank count (K161), also when a running simulation merely got more machines. Any number of ranks now prefers the machines that have the files. If a rank lacks a file that another has, the ranks send each other the amplitudes,
as they do for a finished state. Zeros keep their signs, so the files at the end are those that a shared folder gives.
In a first version each rank named the files that it lacked if any was lost, and so also some that were only elsewhere.

**What is left.** If a machine with files has no rank, since it is busy, drained or lost, or the ranks are too few, the simulation still begins again, with the right answer.
Ending that would take a new protocol between agents, with its own room on the disks and its own failures, to save only time. A shard folder avoids it.
Independent testing, by a model, showed that a notice with no spare does not help either, if the stage in hand ends within it: that stage is saved on the disk that leaves.
A position would not do, since the stage's commit drops it, and it needs as many ranks again. No fix was tried.

**Cost.** One more small exchange when a stage is loaded.

**Test.** `tests/rank/test_own_disks.py`, and `tests/cluster/test_saved_stages.py`, whose last two tests are expected failures.
