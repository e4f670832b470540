# A hung mount on the first node by name held up every `stop` for 30 s

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The node had no slots. Submissions of other runs waited behind the `stop`.

**Cause.** The leader waited for one chosen machine to tidy a shared folder, and passed over only drained ones.

**Fix.** It waits for the ready machines that wrote the saved state, and if there are none, for the first answer of any. Without a shard folder it had waited for all machines, and now passes over those that are drained, stuck or without slots.

**Test.** `tests/cluster/test_lost_files.py::test_a_hung_mount_on_the_first_node_by_name_holds_up_no_command`
