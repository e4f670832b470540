# A shard file that was removed went unnamed, if it had a copy

State: fixed

**Found by** the fault trial `files/shards/etcd`, once files had [second homes](../two-homes.md).

**How it showed.** `verify` ended with 0 after a copy had been removed, and the next `train` said nothing. Promise 6 says that missing files are named. No value was wrong.

**Cause.** The ledger names only a file's writer, so nothing knew where its copy had been. And a plain `verify` had any lone file copied again, so the next command could not name even a writer's.

**Fix.** A copy leaves an empty `NAME.copied` beside it. A machine that has this, or wrote the file, names it as missing unless two others have it. `verify` then leaves it to `--repair` or the next `train`.
Guessing the place from the ring would have blamed machines whose copy was only late, or had found no room. A copy that goes with its whole folder is still made again in silence, like that of a lost disk.

**Test.** `tests/cluster/test_second_homes.py::test_a_missing_file_is_named_again_by_the_command_that_replaces_it`
