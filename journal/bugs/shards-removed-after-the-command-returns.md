# `stop` and `delete` returned before the writers had tidied a shard folder

State: fixed

**Found by** independent testing of changed fault tests, by a model.

**How it showed.** Two assertions of a test had been made to wait, because the leader waited for only one machine to tidy. Where the folder only looks shared, the files were still there when `delete` had returned.

**Cause.** The fix for a hung mount on a drained node stopped waiting for all machines, and not only for idle ones.

**Fix.** The leader waits for each ready machine that wrote the saved state, unless it is drained. The two assertions are immediate again; the second now skips the folder's lock file.

**Test.** `tests/cluster/test_lost_files.py::test_a_command_waits_for_each_writer_to_tidy`, which pauses a writer.
