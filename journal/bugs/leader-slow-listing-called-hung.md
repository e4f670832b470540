# A shard folder that was slow to list was called hung

State: fixed

**Found by** independent testing of the changes to the leader, by a model.

**How it showed.** With 10 s for a listing, `verify` failed and a `resume` took no step. 4f6ec22 did both.

**Cause.** Our fix for a hung mount judged by the listing alone, and gave up when every node was late.

**Fix.** A node that reports blocks read is not hung. If all nodes of a shared folder seem so, the check is made again and waited for.

**Test.** `tests/cluster/test_lost_files.py::test_a_slow_listing_on_every_node_fails_no_check`
