# The leader grows a little through 20,000 steps and 200 failures

State: fixed

**Found by** the project's own slow test of endurance.

**How it showed.** The coordinator's own memory grew by 6.3 to 8.1 MiB, where the test allows 6. Release 0.4.0 fails it too, with 8.1. We took it for a creep with steps or failures, but the bytes in use only rose and fell.
Two probes showed more. A standing leader grew by 95 MiB in 1,500 connections that each asked for a status. A private one went from 53 to 116 MiB in 30 resumes with 6 MiB of integrals.

**Cause.** There were two, and both left garbage until Python next searched for it.

- A channel kept the error that ended it, whose traceback held the channel. So each closed connection lay in a cycle with its TLS buffers.
- Only a standing leader [collected garbage after a job](stress-leader-grows-with-each-restart.md). A private one never did.

**Fix.** A channel raises copies of its error, and every leader collects. The 1,500 connections now take 4 MiB, which asyncio's own small cycles hold until the next search.

**Test.** `tests/wire/test_channel.py::test_an_ended_connection_is_freed_without_a_search_for_garbage`, `tests/cluster/test_bounded_memory.py::test_every_leader_collects_the_garbage_that_a_job_leaves`,
and the slow case of `tests/cluster/test_endurance.py`, whose limit is unchanged.
